# A restart served old books beside a mirror that proved them old

- **Found by:** Independent testing of the fixes to hubs and stores.
- **Showed as:** With two voters put back, a balance of 1 where the third showed 6.
- **Cause:** [An earlier fix](remounted-mirror-stops-takeover.md) let any start with witnesses do without a forked mirror. Witnesses show only that nothing went back since the last run.
- **Fix:** It does so only if the mirror's log shows no commit that the others lack.
- **Test:** `operations/restart-serves-beside-later-books`.
- **Cost:** None.
