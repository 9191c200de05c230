# A relay set the rate of an exact payment to a Tallow account's pointer

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** To deliver 10 USD, quoted at 10.001, cost 495.05. No connector was on the way.
- **Cause:** The cost came from the probe's answer alone, though the node had a plan for the whole way.
- **Fix:** If the receiver is the last node's own, a probe or packet that brings 1% less than planned blames its route, and teaches no rate.
- **Test:** `a_relay_cannot_set_the_rate_of_an_exact_amount_that_stays_in_the_mesh`, and `peers/relay-takes-limit-of-exact-outside-payment`.
- **Cost:** None seen.
- **Left:** Beyond a connector nobody has announced a rate, and a relay's skim looks like the connector's fee. There the order's `amount` is the only limit.
