# A connector kept a part of a prefix that the operator had routed elsewhere

- **Found by:** Reading the route broadcasts.
- **Showed as:** A connector announced `g.later.x`. The operator routed `g.later` to another, and packets for `g.later.x` still went to the first.
- **Cause:** A broadcast was held against the operator's routes only when it arrived.
- **Fix:** An edit of a route or an account removes, in the same commit, each learned route that could not be announced after it. The engine checks a new route by the same rule, so a broadcast cannot overtake an edit.
- **Test:** `connectors/announced-route-outlives-operators-route`.
- **Cost:** A route that was learned before an upgrade counts as the operator's until it is announced again. One connector's broadcast never removes another's route.
