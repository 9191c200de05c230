# A lost payment to the same node that named a quote could not be repeated

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A quoted remittance to the node's own bureau was paid out, and lost in a restore. Its repeat failed for good, and the payer kept the 100.
- **Cause:** An order whose quote is gone only asks its receiver. At the same node the receipt was lost too.
- **Fix:** It is listed for the operator, as other payments to the same node are. `restore --charge` makes it again.
- **Test:** `restores/quoted-local-payment-cannot-be-repeated`. The finder's script expected no step from the operator. This one adds it, and has a form in which the payment is new.
- **Cost:** For a day after a restore, a new payment to the same node with an expired quote waits for the operator too, if [that is from before the finish](new-local-payment-with-spent-quote-hangs.md).
- **Since:** Across currencies it no longer needs [a price that keeps its minimum](lost-local-swap-fails-at-a-worse-price.md).
