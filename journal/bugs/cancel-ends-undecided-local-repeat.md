# A cancel ends a local repeat that waits for the operator

**Open.** It was found too late for a fix to be tried.

- **Found by:** The [sixth check of a record](../record-check-6.md), at [the fix for quoted repeats](quoted-local-payment-cannot-be-repeated.md).
- **Shows as:** A firm-quoted remittance to the node's own bureau is paid out and lost. Its sender cancels the repeat, which then fails and leaves the list. She keeps her 20, and the bureau is never credited.
- **Cause:** A cancel may itself be a repeat, so it ends the wait of any payment to the same node. Nothing shows whether the lost books had paid it out first. Before that fix the repeat always failed so.
- **Test:** `restores/cancel-ends-undecided-local-repeat`, which is expected to fail.
