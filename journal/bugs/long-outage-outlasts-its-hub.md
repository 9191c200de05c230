# After a long outage, payments were refused for a hub that was back

- **Found by:** A reading of [the design of hub outages](../hub-outages.md), which admitted it.
- **Showed as:** "The hub is down", for a payment with 30 s that was ordered after the hub's return.
- **Cause:** A payment is given up once its hub has had 1.15 s to be dialled. After two minutes, the pause between two calls grew from 1 s to as much as 30.
- **Fix:** The pause never passes 1 s. Peers and mirrors that return are found as soon. A hub's roll call still allows for the longer pause, which nodes of 7ee4699c make.
- **Not chosen:** Waiting out the pause would have payments queue for 30 s in a long outage.
- **Test:** `an_endpoint_that_has_been_gone_for_a_day_is_still_dialled_each_second` in `crates/net`. On real processes, after an outage of 20 minutes, three payments in three were refused before the fix, and three in three completed after it.
- **Cost:** A peer that is gone for good is dialled each second until it is removed.
