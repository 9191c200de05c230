# Charged remittance cannot be cancelled

- **Found by:** Independent testing of remittances.
- **Showed as:** A remittance of 100 that the operator charged while it was in doubt shows `waiting`, but its sender cannot cancel it.
- **Cause:** Only a `complete` payment's cancel reached the receiver.
- **Fix:** So does that of an abandoned one that has ended.
- **Test:** `tests/bugs/remittances/charged-remittance-cannot-be-cancelled.py`.
- **Cost:** None.
