# A maker that waited for a hub lost room with each swap that it refused

- **Found by:** [The random world](../random-world.md), whose recount of a maker's swaps in flight found one with no flight.
- **Showed as:** A maker that restarted with its mirrors refused swaps to its own customers until a hub answered. Each kept its share of the position limit, and of the money to pay out, until the next restart.
- **Cause:** That refusal came after the swap was priced, and skipped the one place that cancels a swap.
- **Fix:** It goes through that place, as the receiver's other refusals do.
- **Test:** `a_swap_that_a_restarted_maker_cannot_receive_yet_keeps_none_of_its_room`.
- **Cost:** None.
