# Two copies go back, and nothing outside them has heard of what was lost

**How it ended:** Open. It is beyond [the fault model](../voters.md): two voters are bad at once, and every trace is gone.

- **Found by:** Reading the fix of two-old-copies-start-silently.
- **Shows as:** The node starts on old books with no word of the loss.
- **Cause:** Its copies are the same as after an earlier crash.
- **Tried:** [No rule can find it](../copies.md#what-no-rule-can-do).
- **What that shows:** No rule at a start can tell this from a power cut. Two rules would avoid it, each by breaking another promise: to wait for `tallow vouch` after every start without a witness, though a hub has answered, or to confirm nothing while a mirror and the hubs are away. Neither was built.
- **Test:** `journal/loss-that-no-hub-heard --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
