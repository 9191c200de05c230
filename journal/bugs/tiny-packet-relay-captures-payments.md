# A relay with a tiny largest packet drew payments off a sound route

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** `partial`, with 1 of 100 sent.
- **Cause:** Routes were ranked by a lane's largest bundle, and not by what 256 of its packets hold.
- **Fix:** The lower of the two is its largest bundle.
- **Test:** `a_cheap_route_with_tiny_packets_draws_no_payment_that_it_would_make_dust_of`.
- **Cost:** None.
