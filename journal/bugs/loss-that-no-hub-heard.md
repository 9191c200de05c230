# Two copies go back, and nothing outside them has heard of what was lost

**How it ended:** Open. It is beyond [the fault model](../voters.md): two voters are bad at once, and every trace is gone.

- **Found by:** Reading the fix of two-old-copies-start-silently.
- **Shows as:** The node starts on old books with no word of the loss.
- **Cause:** Its copies are the same as after an earlier crash.
- **Tried:** [No rule can find it](../copies.md#what-no-rule-can-do).
- **Why no fix keeps the other promises:** A node either confirms while a mirror and the hubs are away, or it does not.
  If it does not, one mirror's loss in a hub's outage stops it, though three voters are promised to serve with one away, and a hub's outage may last any time.
  If it does, this start is the same as one after a power cut. To refuse both is to need `tallow vouch` after every reboot of a machine with two copies, though any number of power losses are promised to end with no operator. Neither rule was built.
- **Test:** `journal/loss-that-no-hub-heard --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
