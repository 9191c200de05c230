# Refused cancellation loses cover

- **Found by:** Independent testing of remittances.
- **Showed as:** After a cancellation that had no effect, a remittance that its receiver returns gives 9.978 of 10.00 back, though it read `covered` and its status is `returned`.
- **Cause:** Money could be restored before the status that undid the waiver.
- **Fix:** The status comes first, and a signed `returned` keeps the cover.
- **Test:** `tests/bugs/remittances/refused-cancellation-loses-cover.py`.
- **Cost:** None.
