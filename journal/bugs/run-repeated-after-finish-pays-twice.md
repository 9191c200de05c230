# Run repeated after finish pays twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** A lost payroll that is first repeated after `restore --finish`, or with the command of 7ee4699c, pays a row twice if its second try had gone to another node or through 7ee4699c.
- **Cause:** The first try's receiver knows nothing of the second, and only the later run names that address.
- **Fix:** None. [The options](../restores.md#tries) were weighed. To let tries only ask for a day longer would stop every payroll for that day.
- **Test:** `tests/bugs/restores/run-repeated-after-finish-pays-twice.py`, which is expected to fail.
- **Cost:** None.
