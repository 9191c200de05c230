# An approved local row was never paid after a restore

- **Found by:** Independent testing of restores.
- **Showed as:** Under a policy, a payroll was repeated during a restore. Its rows to the same node waited again after each approval, even once the restore had ended.
- **Cause:** They were refused as asked for before the finish. A refused row goes back to wait with its first time, so that never changed.
- **Fix:** There is no such refusal now. The approval [lists the rows](removed-local-row-is-lost-in-restore.md).
- **Test:** `restores/approved-local-row-never-pays-after-restore`, which has gained the operator's `restore --charge`.
- **Cost:** That step.
