# Restart fails payment just sent after restore

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A payment that `restore --send` has just let go fails at once if the node restarts.
- **Cause:** `decide` sets the new timeout in memory only.
- **Fix:** None, and none has been tried. A plan: Journal it.
- **Test:** `tests/bugs/restores/restart-fails-payment-just-sent-after-restore.py`, which is expected to fail.
- **Cost:** None.
