# An invoice's last crumb failed while a cheaper route was down

- **Found by:** Independent testing of the desk and the treasury.
- **Showed as:** T04 at the timeout, with nothing sent, at 7ee4699c.
- **Cause:** See [the earlier entry](crumbs-and-raised-fees.md).
- **Fix:** That one. `plan_crumb` plans although other routes are unknown, and passes on a wait for a price or for room.
- **Test:** `outside/invoice-crumb-cannot-be-paid`.
- **Cost:** None.
