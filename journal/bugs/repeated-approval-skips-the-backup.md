# Repeated approval skips the backup

- **Found by:** Independent testing by a record of clients' requests, and of the operator's tools.
- **Showed as:** With the store down, the approval of a new token exited with 4, and its repeat with 0. A restore brought the old token back.
- **Cause:** An approval was classed by its waiting request, and an ended one has none.
- **Fix:** The answer to an approval that has already ended waits for the backup, at a node and at a hub.
- **Test:** `tests/bugs/restores/repeated-approval-skips-the-backup.py`, and `repeated-approval-is-confirmed-without-backup.py`.
- **Cost:** With the store down, a repeated approval of a payment gets 503 too. The first is answered at once, and the payment goes.
