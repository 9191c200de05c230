# A STREAM payment never went back to its good route

- **Found by:** Independent study of the simulator's failing seeds.
- **Showed as:** It was pending 30 s after a newer one had completed there.
- **Cause:** Only payments to Tallow addresses forgot their failed paths when no other would do.
- **Fix:** All do.
- **Test:** `flights/good-route-is-never-tried-again`.
- **Cost:** None.
