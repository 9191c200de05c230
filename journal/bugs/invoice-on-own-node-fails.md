# An invoice could not be paid by its URL from its own node

- **Found by:** independent testing of the Interledger edge.
- **Showed as:** F99 with no message, after the whole timeout.
- **Cause:** The node's own receiver declined with an error, which its sender took for a refusal by the first lane, and never opened.
- **Fix:** The node's own payments get the reply as an outcome.
- **Test:** `an_invoice_is_paid_from_its_own_node_and_a_refusal_there_has_its_reason`.
- **Cost:** None.
