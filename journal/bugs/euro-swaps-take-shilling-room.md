# A sender's swaps into one currency were taken off the maker's room for every other

- **Found by:** Independent testing of the fix to `own-swaps-leave-stale-room`.
- **Showed as:** Beside a stream of payments to EUR, 1,400 USD to KES failed with T04, though the maker had room for 1,500.
- **Cause:** Swaps were noted by the method paid in, and taken off the smaller of the two sides' rooms. Each was also dated 50 ms ahead, so it could outlive a snapshot that showed it.
- **Fix:** They are noted by pair and at their own time. Each comes off the bid and the ask that it used, before the smaller is taken.
- **Test:** `payments/euro-swaps-take-shilling-room`.
- **Cost:** Swaps within 50 ms share a note, so some of those just before a snapshot still count twice, on their own sides.
