# A return of restored pieces never arrived

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A receiver's backup had half of a remittance that then completed. The return of that half could never meet its minimum, and the rest stayed in the receiver's equity.
- **Cause:** A reminder counted only with a voucher or a status that goes back, and this sender has neither.
- **Fix:** A receiver that is sending pieces back also believes its own signed `waiting`, and puts the whole before its operator.
- **Test:** `tests/bugs/restores/return-of-restored-pieces-never-arrives.py`.
- **Cost:** None. A sender that had heard no status before the loss still has nothing to show.
