# A payroll got another account's waiting payments refused

- **Found by:** Independent testing of the fixes for load.
- **Showed as:** 10 of 11 payments that waited for a receiver that was down got `busy`.
- **Cause:** An overload shed every old unsent payment, whatever had made it old.
- **Fix:** A corridor records that a hop has said that the way is down. Payments that waited for that are not shed.
- **Test:** `load/payroll-sheds-another-accounts-payments`.
- **Cost:** An overload still sheds old payments of any account that wait for something else, such as a full lane.
