# Faults alone ended a payment to an honest node with F02

- **Found by:** Independent testing of sending and prices.
- **Showed as:** F02 at once, for a node behind a relay that was down.
- **Cause:** Only a receiver that was itself unheard was excused, and not one behind an unheard node.
- **Fix:** While any announced lane leads to an unheard node, no receiver is unknown for good.
- **Test:** `a_receiver_behind_a_node_that_has_not_been_heard_from_is_not_unknown`.
- **Cost:** In a mesh with such a lane, a payment to a mistyped node waits for its timeout and ends with T01.
