# A new local payment with a spent quote waits for the operator

**Open.** It was found too late for a fix to be tried.

- **Found by:** The [sixth check of a record](../record-check-6.md), at [the fix for quoted repeats](quoted-local-payment-cannot-be-repeated.md).
- **Shows as:** After the finish, it stays pending past its timeout, where it used to fail.
- **Cause:** That fix brought it. The node takes any quote that is gone for one that a restore may have lost.
- **Test:** `restores/new-local-payment-with-spent-quote-hangs`, which is expected to fail.
