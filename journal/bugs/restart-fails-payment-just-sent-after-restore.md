# Restart fails payment just sent after restore

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A payment that `restore --send` has just let go fails at once if the node restarts.
- **Cause:** `decide` sets the new timeout in memory only.
- **Fix:** `decide` moves the payment's journalled `date`, by which an outside payment now gives up.
- **Test:** `tests/bugs/restores/restart-fails-payment-just-sent-after-restore.py`.
- **Cost:** None.
