# A restore undid a maker's pause

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A swap completed after the restore.
- **Cause:** `takes_power_away` lacked the pause.
- **Fix:** Its answer waits for the backup.
- **Test:** `tests/bugs/restores/restore-resumes-paused-maker.py`.
- **Cost:** While the store is down it acts, but exits with 4.
