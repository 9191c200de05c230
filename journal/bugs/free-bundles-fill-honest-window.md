# A neighbour with no money shut the link between two honest nodes

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** With bundles of nothing at many times the line's rate, at most 4 of 16 payments by others crossed it. The rest got T02.
- **Cause:** The room in a link's window went to whoever asked first after a Pong. A party's share of a lane counts value and packets, and the window fills long before either.
- **Fix:** A full window has a reserve of a quarter more, of which one upstream party may take half of what the others leave (`link/reserve.rs`). Fulfills keep their own room beyond that.
- **Not chosen:** To keep room for bundles with money. A billionth is money.
- **Test:** `tests/bugs/peers/free-bundles-fill-honest-window.py`, and `two_parties_that_take_all_they_can_leave_room_for_a_third_and_for_fulfills`.
- **Cost:** A flooded line's queue is up to a quarter of a window longer. During a flood the others share about an eighth of the line.
  All that comes through one peer is one party, as it is for a lane.
