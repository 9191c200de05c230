# Rejected payment is sent after restart

- **Found by:** Independent testing of the fixes for restores.
- **Showed as:** A payment that was rejected in the day after a restore was sent, if the node restarted before its receiver had answered.
- **Cause:** A fix made a rejected payment ask its receiver. It was recorded before it was marked as one that only asks, as were approved rows and returns.
- **Fix:** It is recorded with that mark.
- **Test:** `tests/bugs/restores/rejected-payment-is-sent-after-restart.py`.
- **Cost:** One more record for each such payment.
