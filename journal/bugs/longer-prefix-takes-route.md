# A connector took traffic by announcing a longer prefix

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** A packet for `g.bank.bruno` went to another connector than `g.bank`'s.
- **Cause:** Only an equal prefix was checked.
- **Fix:** A prefix under a route that leads elsewhere is learned only if `accept_routes` names a part of that route which covers it.
- **Test:** `a_longer_prefix_takes_a_part_of_a_route_only_if_the_operator_has_named_that_part`.
- **Cost:** Beside a route for all of `g`, a connector needs longer prefixes than `g` in its `accept_routes`.
