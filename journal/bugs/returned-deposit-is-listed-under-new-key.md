# A returned deposit was listed under a new key

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore, a deposit that was sent back and repaid is listed again under another `key`.
- **Cause:** A node names a refund after its statement line, whose number the restore changes.
- **Fix:** The hub lists it under the deposit's key, which the operator repeats.
- **Test:** `tests/bugs/hubs/returned-deposit-is-listed-under-new-key.py`.
- **Cost:** One that 7ee4699c listed has the refund's key, and matches only by `returns`.
