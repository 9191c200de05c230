# A healthy standby exported `tallow_mirror_up 0`

- **Found by:** independent testing of the operator's tools.
- **Showed as:** a critical alert that never ended.
- **Cause:** a mirror was caught up only if this process wrote to it.
- **Fix:** at a standby, a mirror is caught up if it has the log and hears the primary.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** none.
