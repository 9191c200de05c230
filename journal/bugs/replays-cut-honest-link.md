# A neighbour with no money made a relay close its link to an honest next hop

- **Found by:** Independent testing of the fixes to the bound.
- **Showed as:** After 21 s of replayed bundles of nothing, the relay closed the link, and dialled it again.
- **Cause:** That of [`replay-puts-off-honest-trial`](replay-puts-off-honest-trial.md). Each copy that expired barred its id, and 65,536 of those close a connection.
- **Fix:** The same.
- **Test:** The same. The flood that showed it left the link open for 90 s after the fix, and is too heavy to keep as a script.
- **Cost:** None.
