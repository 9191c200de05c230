# A return that was refused had been decided all the same

- **Found by:** the independent record of requests under faults
- **Showed as:** A draining node answered 429, yet the review was `returning` and could no longer be released.
- **Cause:** The decision was written before the payment was admitted.
- **Fix:** The payment is made out and checked first. Once the decision is written, load cannot turn it away.
- **Test:** `a_return_that_is_refused_has_decided_nothing`
- **Cost:** Returns are not shed under load. The number of open reviews bounds them.
