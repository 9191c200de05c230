# A restored hub dropped a withdrawal

- **Found by:** Independent testing of backups.
- **Showed as:** A customer's withdrawal of 300 is debited and `paid`, and after the hub's restore nobody is ever asked to pay it, though the store never failed and the operator cannot have seen it.
- **Cause:** Nodes ordered no lost withdrawal again, in case the operator had paid it.
- **Fix:** They do, and the hub lists it as `may have been paid`, even before the restore is finished.
- **Test:** `tests/bugs/hubs/restored-hub-drops-unseen-withdrawal.py`, and the random world's `bank`.
- **Cost:** A program that pays withdrawals must look at `note`.
