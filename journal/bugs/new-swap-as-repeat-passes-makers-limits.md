# A new swap that was marked as a repeat passed every limit of a maker

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** After a clean restart, a maker with 100 EUR and a position limit of 100 sold 450 at an old price, of which 350 were its customers'.
- **Cause:** [A repeat that cannot be converted](thin-maker-refuses-its-own-repeat.md) was held only to a recent rate and the lane's cap. New swaps could also take the room of true repeats.
- **Fix:** A start adds up what the last run can have had at stake on each pair, which is nothing after a clean stop. A peer's repeat is asked about only that far. For 15 s, new swaps leave that room.
- **Left:** After a crash [that much can still pass the limits](crashed-maker-passes-its-limits.md). That page has the attempts that failed.
- **Test:** `peers/new-swap-as-repeat-passes-makers-limits`, and `new_swaps_leave_room_for_those_that_a_crash_made_the_maker_forget`.
- **Cost:** For 15 s after a crash a maker has less room, by the sum of its pairs' ceilings. One that was near its limits refuses new swaps with T04 for that long.
