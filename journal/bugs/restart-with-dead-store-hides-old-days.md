# A restart with a dead store hid old days

- **Found by:** Independent testing of hubs.
- **Showed as:** A hub that restarts while its store is down refuses the statements of days that the backup has.
- **Cause:** It knew what the backup had only by positions of the present run.
- **Fix:** It journals the last day that the backup has, and serves all up to that at once.
- **Test:** `tests/bugs/hubs/restart-with-dead-store-hides-old-days.py`.
- **Cost:** A record a day.
