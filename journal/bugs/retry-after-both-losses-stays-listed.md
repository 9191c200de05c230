# A payout that both a node and its hub lost is made again, and stays on the list to make good

**Still open.**

- **Found by:** Independent testing of recent fixes.
- **Shows as:** After `accept_loss` at the node and then at the hub, a customer repeats a payout of 10, and the hub pays it again. The list still says -10, so the hub's operator takes that too, and the node has 80 for 90 owed.
- **Cause:** `end_if_made` lets the retry go as a new payout when its line is lost, and nothing takes that line off the loss.
- **Not tried:** When the lost payout's row matches, to take its sum off the loss and give it back to the node's own money.
- **Test:** `settlement/retry-after-both-losses-stays-listed`, which is expected to fail.
