# Run repeated after finish pays twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** A lost payroll that is first repeated after `restore --finish`, or with the command of 7ee4699c, pays a row twice if its second try had gone to another node or through 7ee4699c.
- **Cause:** The first try's receiver knows nothing of the second, and only the later run names that address.
- **Fix:** [The hubs count the exits](../restores.md#the-hubs-count-the-exits), and a later try is one. While one may be missing, rows, refunds and batches only ask.
- **Test:** `tests/bugs/restores/run-repeated-after-finish-pays-twice.py`, also with `--late` and `--released`.
- **Cost:** A retry waits for a hub. After a restore that lost an exit, new payrolls, batches and refunds fail until it is booked, or the operator gives `--all-repeated`.
