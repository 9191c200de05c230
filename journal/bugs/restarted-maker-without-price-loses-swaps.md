# A maker that restarted with no price at hand lost its swaps in flight

- **Found by:** Independent checking of a record under faults.
- **Showed as:** A restart of 0.1 s cost a maker a swap of 100 EUR, when its next reading came 8 s later.
- **Cause:** A repeat had to be converted as a new swap before the next hop could be asked about it.
- **Fix:** A repeat that the maker cannot convert, for whatever reason, goes to the next hop once as a question. Its Fulfill counts [up to the journalled best rate](quick-maker-restart-loses-swap.md). If the next hop never had it, it waits for a conversion as before.
- **Test:** `makers/restarted-maker-without-price-loses-swaps`, and `swaps::a_maker_that_cannot_convert_a_repeat_owes_what_it_first_gave_and_no_more`.
- **Cost:** For 15 s after a start, a dishonest next hop and sender together can have one cap converted at a rate of the last 30 s, though the maker is paused or at a limit.
- **Was left:** No swap waits for the rate's record, so a crash within the commit of a lane's very first swap leaves no rate to ask at.
- **Ended by:** [Flights](../flights.md). No rate is kept, and no swap leaves before its own record is durable. The fault `leave-before-durable` in `tests/broken-rules` shows that the audit would see one that did. `swaps::a_crash_within_the_commit_of_a_lanes_first_swap_loses_nothing_though_no_price_returns` cuts the power at 30 moments around that commit. A try to provoke the old loss, with paused mirrors and a lost disk, lost nothing on the third release either.
