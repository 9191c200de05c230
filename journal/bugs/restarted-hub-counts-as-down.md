# Payments failed for a hub that had been back for three seconds

- **Found by:** The random world, in a calm run.
- **Showed as:** A hub lost power for 0.09 s. A firm quote that was paid 2.5 s later failed with "the hub is down". Nothing was sent.
- **Cause:** The hub died between a request and its answer. Only a write shows that such a connection is gone, and the node wrote nothing for 5 s. Payments give a hub up after 3 s.
- **Fix:** A node pings a hub that owes an answer after each second of silence.
- **Test:** `a_hub_that_lost_power_with_a_request_unanswered_is_soon_found_again` in `crates/lab/tests/engine`.
- **Cost:** A ping a second from each member of a hub that hangs.
