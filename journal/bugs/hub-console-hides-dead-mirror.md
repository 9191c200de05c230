# A hub's console showed no dead mirror, and closed tomorrow

- **Found by:** independent testing of the console.
- **Showed as:** It looked well with a mirror down. A slip in the date closed tomorrow, after which today could not be closed.
- **Cause:** A hub's API had no status. A hub takes the day after UTC's, which has begun somewhere.
- **Fix:** The API has `/v1/status`, whose problems head every page. The console refuses a day that has not begun in the browser's time zone.
- **Test:** `tests/browser/hub-mirrors.test.js`, and "a day that has not begun…" in `hub.test.js`.
- **Cost:** A hub knows no time zone, so its API and the command line still take that day.
