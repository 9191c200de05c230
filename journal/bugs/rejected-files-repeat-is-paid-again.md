# Rejected files repeat is paid again

- **Found by:** Independent testing of the fixes for restores.
- **Showed as:** A lost payroll whose repeat was rejected as one file was paid again by `--retry-failed`.
- **Cause:** Only a single rejected request asked its receiver.
- **Fix:** Each row asks, and no limit on load refuses that. A request that was made in time asks however late it is rejected.
- **Test:** `tests/bugs/restores/rejected-files-repeat-is-paid-again.py`.
- **Cost:** The rejection takes on all of the file's rows in one round.
