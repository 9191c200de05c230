# What a node's own receiver had declined was in doubt, and could be charged

- **Found by:** Independent checking of a record under faults.
- **Showed as:** A payment of 400 to another account of the same node waited, since that account was at its ceiling. `--abandon --charge` took 400 from the payer, and the payee got nothing.
- **Also showed as:** A write-off of a refund or a return to a full account on the same node counted the rest as written off, so no later try sent it to that address.
- **Cause:** Every bundle was in doubt until the receiver had closed the payment, because a hop may keep a copy. One that crosses no link has no hop.
- **Fix:** Such a bundle adds nothing to the doubt if it is declined. If a restart repeats it and it is taken, it counts from then.
- **Test:** `payments/own-node-refusal-is-charged`. `a_bundle_that_its_own_node_declined_is_counted_if_its_repeat_is_taken` covers the repeat.
- **Cost:** None. A payment that was already waiting at the upgrade keeps the doubt that it had.
