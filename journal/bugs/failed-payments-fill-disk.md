# A customer fills the history for nothing, by payments that fail

**Still open.**

- **Found by:** Reproducing a suspected bug.
- **Shows as:** About 1,000 rows a second.
- **Cause:** A failed payment keeps its key for ever, and a customer's rate has no limit.
- **Tried:** Nothing. Payments to oneself cost nothing either, so it takes a rate limit for each customer that an honest outage does not trip.
- **Test:** `stress/failed-payments-fill-disk`, which is expected to fail.
