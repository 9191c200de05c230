# Bills that waited through an upgrade were approved, and not paid

- **Found by:** Independent testing of the fixes to requests.
- **Showed as:** Two payments to URLs waited as one file at 7ee4699c. After the upgrade `approve` exited with 0, the entry said `approved`, and nothing was paid.
- **Cause:** A URL is now asked by its approver, so such a payment is no row. Old rows were cleared all the same, and each went stale in its turn, which did not touch the entry of the file.
- **Fix:** Approving a file first ends such rows as `stale`, and is refused with their number. Its other rows go on waiting. A row that goes stale later, for any cause, makes its file `stale`.
- **Test:** `tests/bugs/requests/approved-bills-go-unpaid-after-upgrade.py` shows it.
- **Cost:** The bills must be asked for again, as a single one must. What their URLs said before the upgrade may have expired, so it is not used. An approval decodes each row once more.
