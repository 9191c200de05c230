# A node that was put back to a snapshot let a customer spend the same money again

- **Found by:** independent testing of suspected bugs.
- **Showed as:** 800 paid out of a balance that fell by 400, and no halt.
- **Cause:** the only witness outside the node's copies is the batch number at its hub, which moved only with an order.
- **Fix:** new history is followed by a numbered batch within half a second, even by an empty one.
- **Test:** `p7_a_node_that_went_back_halts_though_it_had_given_the_hub_no_order` in `crates/engine/src/funding/tests`.
- **Cost:** up to two more commits a second, at the node and at each hub, while the node is at work. The last half second before a snapshot is put back can still pass unnoticed, and so can a node that has no account at any hub.
- **Tried first:** a pace of one second. A test that makes the node deaf on a whole second then found an empty batch in flight, which like any batch holds up the next until it is answered.
