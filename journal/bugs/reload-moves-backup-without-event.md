# A reload moved the backup with no event

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** An edit and `tallow reload` raised no `secret_key_used`.
- **Cause:** The event went by the kind of order.
- **Fix:** A running node or hub raises it whenever its config changes the store. A restart on an edited config still raises none: the journal does not record the store, whose path may differ between instances.
- **Test:** `tests/bugs/requests/reload-moves-backup-without-event.py` shows it.
- **Cost:** None.
