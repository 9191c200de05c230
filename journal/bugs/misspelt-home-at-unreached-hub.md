# A misspelt home method was believed at a hub that the node had never reached

- **Found by:** Review of [the fix for outages](misspelt-home-while-hub-is-down.md).
- **Showed as:** A new node whose hub is down opens an account in `UDS@york`, and credits it.
- **Cause:** `check_holdable` believed a home method at a hub that the node had never dealt with, so that a new node took credits before its first connection.
- **Fix:** That clause is gone. Such a credit gets `busy`, as in any other outage.
- **Test:** `a_home_method_at_a_hub_that_was_never_reached_takes_no_credit`, and `settlement/misspelt-home-at-unreached-hub`.
- **Cost:** A new node with no lane takes no credit, invoice or fixed fee until its hub has answered. With the hub up, all of 60 credits that were sent as soon as a new node was ready passed.
