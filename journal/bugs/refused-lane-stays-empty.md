# A lane whose top-up was refused stayed empty

- **Found by:** independent testing of settlement.
- **Showed as:** The peer opened its hub account later, all of the node's money lay in an idle lane, and payments to the peer failed for good.
- **Cause:** Nothing is asked back for a refused lane, and only an order shows that the refusal is over. With no free money there was no order.
- **Fix:** Each retry orders at least the hub's unit. The hub names a lasting reason before it looks for the money, so `Short` ends the refusal.
- **Test:** `funding/tests/reclaiming.rs`, and the script.
- **Cost:** The unit may be one that a payout was counting on, which then waits for the next batch.
