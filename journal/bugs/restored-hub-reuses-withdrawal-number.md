# A restored hub gave a withdrawal's number again

- **Found by:** Independent testing of hubs.
- **Showed as:** A restored hub gives a lost withdrawal's number to another member's, so the repeat of `ledger confirm 1` for 300 ends a withdrawal of 700 that nobody has paid.
- **Cause:** It counted on from the restored count.
- **Fix:** Each accepted loss skips at least 999 million numbers. The step comes from a hash of the time, so two restores of one copy differ too.
- **Test:** `tests/bugs/hubs/restored-hub-reuses-withdrawal-number.py`, and the random world's `bank`.
- **Cost:** Numbers have up to 13 digits after a restore.
