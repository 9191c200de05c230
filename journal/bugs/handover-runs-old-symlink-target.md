# After an upgrade that turned a link, a handover ran the old program

- **Found by:** independent testing of admitted bugs.
- **Showed as:** the old release as the new standby.
- **Cause:** the program's path had its links resolved.
- **Fix:** the process runs the path that it was started by.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** none.
