# `backup verify` passed a backup that had stopped

- **Found by:** Independent testing of the fixes to stores.
- **Showed as:** Exit 0 for one that was three days old.
- **Cause:** It only printed the age.
- **Fix:** It exits with 3 for one that is over a day old, and says that it is otherwise whole.
- **Test:** `stores/verify-passes-a-stale-backup`.
- **Cost:** That includes the backup of a process that has been stopped for so long.
