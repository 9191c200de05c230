# A freeze fails a local repeat that the operator has charged

**Open.** It was found too late for a fix to be tried.

- **Found by:** The [sixth check of a record](../record-check-6.md), at [the fix for quoted repeats](quoted-local-payment-cannot-be-repeated.md).
- **Shows as:** A lost payment and its payer's later freeze are repeated in order. `restore --charge` reports one charge, but the payment fails.
- **Cause:** The charge makes the payment again, and a frozen account sends nothing. Before that fix the repeat always failed.
- **Test:** `restores/freeze-fails-charged-local-repeat`, which is expected to fail.
