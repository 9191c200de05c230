# After a restore, a payment that had arrived failed

- **Found by:** independent testing of [backups](../backups.md).
- **Showed as:** The receiver had 37, the customer paid nothing, and all four payments said `failed`.
- **Cause:** A payment that has sent nothing fails without asking its receiver. The restored books did not know what had been sent.
- **Fix:** Until the restore is finished, all of a pending or new payment may have arrived. So only the receiver's answer ends it.
- **Test:** The script in `tests/bugs`.
- **Cost:** In that time, a payment to a node that never answers stays pending until the operator abandons it.
