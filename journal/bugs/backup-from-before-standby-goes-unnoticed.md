# A start from a backup of before `init-standby` went unnoticed

- **Found by:** independent testing of the operator's tools.
- **Showed as:** It fenced the primary and served as if it had no standby, so it sent no heartbeats. `status` named no problem.
- **Cause:** Only the config says that a process has standbys, and no guide said to renew its backup.
- **Fix:** A node or hub whose mirrors hear a standby that its config lacks says so in `status`, with the cure. `init-standby` and the guide say to renew the backup.
- **Test:** The script in `tests/bugs`.
- **Cost:** None. Such a start still fences the primary, which loses nothing and becomes the standby. Refusing it would leave no way to give standbys up.
