# Restore revives token replaced by approval

- **Found by:** Independent testing by a record of clients' requests, and of the operator's tools.
- **Showed as:** A staff token whose replacement had been approved worked again after a restore, at a node or a hub.
- **Cause:** Changes to tokens and to the policy wait as oversight's own requests, and only the host's were looked at.
- **Fix:** An approval waits for the backup unless its request is known not to need that.
- **Test:** `tests/bugs/restores/restore-revives-token-replaced-by-approval.py`, and `approved-replacement-of-hubs-token-is-undone.py`.
- **Cost:** Such an approval takes one more point of the backup.
