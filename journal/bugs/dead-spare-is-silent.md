# A dead spare was no problem in status

- **Found by:** Independent testing of the guides.
- **Showed as:** `problems` was empty 40 s after the only spare had died.
- **Cause:** Only the voters were looked at, and a hub listed none of them as a problem.
- **Fix:** Nodes and hubs take their problems with mirrors, spares and standbys from one list. The metric `spares_down` has an alert.
- **Test:** `operations/dead-spare-is-silent`.
- **Cost:** A hub's `problems` gains entries.
