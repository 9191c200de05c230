# `accept_loss` could not bring back a node that was at work

- **Found by:** independent testing of settlement.
- **Showed as:** "these books are old" at every start.
- **Cause:** the copy that was left lacked the last batch numbers, and the engine was not told that the operator had accepted that.
- **Fix:** under `accept_loss` the node takes the hub's number, journals it, and logs what is missing.
- **Test:** `a_node_that_accepts_its_loss_goes_on_from_the_hubs_batch_for_good` in `crates/engine/src/funding/tests`.
- **Cost:** none.
