# A next hop's word took a restarted maker past its position limit

- **Found by:** Independent testing of recent fixes.
- **Showed as:** It sold 100.79 at a limit of 100.
- **Cause:** A repeat was priced within the limit, and then raised to the first copy's rate.
- **Fix:** [A priced repeat leaves room for the last run's swaps too](unseen-repeat-takes-honest-repeats-room.md), and one that cannot is only asked about, within the limit.
- **Test:** `makers/next-hops-word-passes-position-limit`.
- **Cost:** None.
