# A new swap that was marked as a repeat passed every limit of a maker

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** After a clean restart, a maker with 100 EUR and a position limit of 100 sold 450 at an old price, of which 350 were its customers'.
- **Cause:** [A repeat that cannot be converted](thin-maker-refuses-its-own-repeat.md) was held only to a recent rate and the lane's cap. Honest repeats could pass the limits too, since new swaps took their room.
- **Fix:** A start adds up what the last run can have had at stake on each pair, and the own money that it had. A question about a peer's repeat draws on both, and stays within the position limits. For 15 s, all that is priced leaves that room.
  The first form had four bugs: [a repeat took another's room](unseen-repeat-takes-honest-repeats-room.md), [the last was cut short](price-move-shortens-last-repeat.md), and [a fee](fee-hides-repeat-from-its-budget.md) or [an old loss](old-loss-counts-as-own-money.md) got past it.
- **Rejected:** To ask only for a ceiling: a neighbour keeps one up with real swaps, and sold 180 of 100. To check the limits without leaving room: new swaps would turn an honest repeat into a loss.
- **Test:** `peers/new-swap-as-repeat-passes-makers-limits`, also with `--crash` and `--funds`, and `new_swaps_leave_room_for_those_that_a_crash_made_the_maker_forget`.
- **Cost:** For 15 s after a crash a maker has less room, by a quarter more than the sum of what each pair of its lanes lately had in flight at most. One that was near its limits refuses new swaps with T04 for that long.
