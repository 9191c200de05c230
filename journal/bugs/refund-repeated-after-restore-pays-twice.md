# A refund was paid again after a restore

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** The payer had 200 for a refund of 100 that its second try had paid.
- **Cause:** Tries were numbered from the restored books. Returns had the same fault.
- **Fix:** As for [a payroll's row](payroll-rerun-after-restore-pays-row-twice.md).
- **Test:** `restores/refund-repeated-after-restore-pays-twice`. `crates/lab/tests/engine/restores.rs` has it too.
- **Cost:** The same.
