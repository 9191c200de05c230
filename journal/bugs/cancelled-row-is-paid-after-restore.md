# Cancelled row is paid after restore

- **Found by:** Independent testing of the fixes for restores.
- **Showed as:** A row that was cancelled in the lost window, and again after the restore, was paid by `--retry-failed`.
- **Cause:** Its repeat failed before it could be cancelled, and cancelling a failed payment recorded nothing.
- **Fix:** A payment that failed only because of the restore takes the cancellation.
- **Test:** `tests/bugs/restores/cancelled-row-is-paid-after-restore.py`.
- **Cost:** Its end is published again, as cancelled.
