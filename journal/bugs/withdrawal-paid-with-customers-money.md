# A withdrawal was paid with a customer's later deposit

- **Found by:** independent testing of settlement.
- **Showed as:** The operator's 1,000 left, and the customer's payout waited for ever.
- **Cause:** Equity was checked only on acceptance, and counted the holds of peers that were down.
- **Fix:** Each plan checks a withdrawal against the node's own money, without absent peers. One that the equity no longer covers is returned.
- **Test:** `funding/tests/own_money.rs`, `lab/tests/engine/endings.rs`, and the script.
- **Cost:** A withdrawal can wait for a peer that is down, though the hub account has the amount.
