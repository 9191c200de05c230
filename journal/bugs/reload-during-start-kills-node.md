# SIGHUP killed a process that was starting, or had just handed over

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** Death by signal 1, with nothing in the log.
- **Cause:** The handler was installed only after the config and the folder had been read, and `exec` resets it.
- **Fix:** The signal is blocked from the start of `main`, and across the `exec`, until the handler is there. It is then taken as usual.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
