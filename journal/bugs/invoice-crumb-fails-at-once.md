# An invoice's last crumb failed while a rival maker was paused

- **Found by:** Independent study of the simulator's failing seeds.
- **Showed as:** R01 at once, with nothing sent, at 7ee4699c.
- **Cause:** See [the earlier entry](crumbs-and-raised-fees.md).
- **Fix:** That one. `plan_crumb` plans although other routes are unknown, and passes on a wait for a price or for room.
- **Test:** `outside/invoice-crumb-fails-at-once`.
- **Cost:** None.
