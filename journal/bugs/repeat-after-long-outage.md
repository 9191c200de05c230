# A STREAM receiver took a packet twice when its payer had been down for 45 s

- **Found by:** independent testing of the connectors.
- **Showed as:** 3,010 arrived of a payment of 3,000.
- **Cause:** A restart gave the journalled attempt a new deadline, however old it was. The peer had forgotten its Fulfill by then.
- **Fix:** A repeat whose first life is over, or whose payment may send no more, goes with a deadline that has passed. The next hop can answer it from memory, and can begin nothing.
- **Test:** `outside::doubt::a_repeat_after_a_long_outage_is_not_taken_again_by_a_peers_own_receiver`.
- **Cost:** None.
