# A return lost the money of a flight that was rejected after an hour

- **Found by:** [The random world](../random-world.md), in seed 102152 at 5d92f10f. No release had it.
- **Showed as:** The receiver's review said `returned`, the customer got nothing, and the money lay in `_node` for good, in no list.
- **Cause:** After an hour a return gave up its try, and counted an overdue flight as spent. When the next hop came back and rejected that flight, its money belonged to nothing.
- **Fix:** A try lasts until the next hop has answered for all its flights, as any other payment does.
- **Test:** `atomic::a_return_keeps_the_money_of_a_flight_that_is_rejected_after_an_hour`.
- **Cost:** A next hop that never answers keeps one pending payment for each flight, until the operator closes its lane.
