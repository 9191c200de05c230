# Just after a crash, repeats can take a maker past its limits

- **Found by:** Independent testing as a dishonest peer, and of recent fixes.
- **Showed as:** A neighbour that had just swapped 90 has a maker with 100 EUR sell 180, with a false repeat. It pays for them, at the best rate of the last 30 s. The excess is at most a quarter more than that neighbour's ceilings, and the swap's price move.
  Among honest nodes too, a swap that the maker had never read, or a new one, can take the room of one in flight: no room is kept for its own customers' payments.
- **Cause:** Swaps in flight are not journalled one by one, so a true repeat looks like a false one. To refuse a true one loses all of it.
- **Tried:** Twice, to hold repeats to the position limits and the own money. Both forms stopped the false repeats, and both made honest makers lose swaps at a short crash.
  The first [cut a repeat down to the room](unseen-repeat-takes-honest-repeats-room.md), [also after a price move](price-move-shortens-last-repeat.md), and took an old loss for own money.
  The second made it wait, which [a slow receiver](slow-question-starves-honest-repeat.md), [an opposite swap](opposite-swap-hides-repeats-room.md) or a false repeat turned into a loss. Only [the ceilings](new-swap-as-repeat-passes-makers-limits.md) were kept.
- **Fix:** [Flights](../flights.md). Each swap is journalled before it leaves, a start gives it back its room, and a bundle that is marked `resent` begins nothing.
- **Test:** `peers/new-swap-as-repeat-passes-makers-limits` with `--crash` and `--funds`, and in `makers`: `old-loss-counts-as-own-money`, `next-hops-word-passes-position-limit`, `customers-swap-is-left-no-room` and `false-repeat-takes-honest-repeats-room`.
