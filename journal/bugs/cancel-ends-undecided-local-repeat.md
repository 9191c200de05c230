# A cancel ends a local repeat that waits for the operator

- **Found by:** The [sixth check of a record](../record-check-6.md), at [the fix for quoted repeats](quoted-local-payment-cannot-be-repeated.md).
- **Showed as:** A firm-quoted remittance to the node's own bureau is paid out and lost. Its sender cancels the repeat, which then fails and leaves the list. She keeps her 20, and the bureau is never credited.
- **Cause:** A cancel may itself be a repeat, so it ends the wait of any payment to the same node. Nothing shows whether the lost books had paid it out first. Before that fix the repeat always failed so.
- **Fix:** A quoted payment that waits so takes no cancel until the operator has decided it.
- **Test:** `restores/cancel-ends-undecided-local-repeat`.
- **Cost:** Such a cancel gets 429, and is repeated later.
