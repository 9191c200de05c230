# After `accept_loss`, a lane that was also rewound to its hub collected nothing

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A hub lost a top-up and accepted that. The node was later put back to before the hub's restore, and accepted its own loss. It credited 900 and captured none of it, on a lane with a bound of 300.
- **Cause:** `earned` is [raised to the hub's captures](re-added-peer-never-captured-after-accept.md) only while the lane knows of no credit. The rewind came first, and gave it the hub's hold without the raise.
- **Fix:** The rewind raises it by the same rule.
- **Test:** `settlement/rewind-skips-raise-after-accept`, and `old_books_that_are_also_ahead_of_their_hub_go_on_from_what_the_lost_books_captured` in `funding/tests/rollback.rs`.
- **Cost:** None.
