# Approved try is sent after finish

- **Found by:** Independent testing of the fixes for restores.
- **Showed as:** A run that was repeated during a restore, and approved after its finish, paid a row twice.
- **Cause:** Whether a try only asks went by the time of its approval.
- **Fix:** It goes by the time of the request.
- **Test:** `tests/bugs/restores/approved-try-is-sent-after-finish.py`.
- **Cost:** None.
