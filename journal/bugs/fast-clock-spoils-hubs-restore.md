# A fast clock spoilt a hub's restore

- **Found by:** Independent testing of hubs.
- **Showed as:** A restored hub stops at its first member's call and waits for "its latest data", if a run that it has lost began with a clock 1 hour ahead.
- **Cause:** Runs were ordered by their clocks, so the lost one seemed to follow the restore.
- **Fix:** An acceptance covers each mark that names an earlier one, or none.
- **Test:** `tests/bugs/hubs/fast-clock-spoils-hubs-restore.py`.
- **Cost:** None.
