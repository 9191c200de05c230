# A start waited 10 s for a mirror that fell silent after its promise

- **Found by:** Independent testing of the journal.
- **Showed as:** No credit for 10.1 s, with three of four mirrors answering.
- **Cause:** The second question of a start waited for every mirror that had promised.
- **Fix:** Once those who have answered pass the poll, the rest get the same half second as for a promise. Their connections are then closed, so their promises do not count. The worst of 960 tries took 0.6 s.
- **Test:** `operations/mirror-silent-in-a-start-costs-ten-seconds`.
- **Cost:** None known. A start still waits for a mirror that falls silent while its surplus batches are read.
