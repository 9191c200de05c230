# A new local payment with a spent quote waited for the operator

- **Found by:** The [sixth check of a record](../record-check-6.md), at [the fix for quoted repeats](quoted-local-payment-cannot-be-repeated.md).
- **Showed as:** After the finish, it stayed pending past its timeout, where it used to fail.
- **Cause:** That fix brought it. The node took any quote that is gone for one that a restore may have lost.
- **Fix:** No lost payment can have named a quote that was given after the finish, so such an order is refused as on any other day, with its key free. An ordinary quote's id shows when it was given. A firm one's does not, so while repeats are expected the node writes a row for each to its own accounts. The row names the restore, and says nothing to the next.
- **Test:** `restores/new-local-payment-with-spent-quote-hangs`. The ordinary quote takes five minutes to expire, and has no script.
- **Cost:** Those rows count against an account's free ones. Beyond that limit a quote gets none, and its second payment waits as before.
