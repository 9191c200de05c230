# A payout that had come back still said `paid` while it was held

- **Found by:** independent checking of a record against the promises
- **Showed as:** The payee sent 60 back to an account that had filled up. The payout said `paid` until the operator released the review.
- **Cause:** Only the review was written.
- **Fix:** The payout is `returned` at once. The statement gets the money at the release.
- **Test:** `tests/bugs/settlement/held-return-still-says-paid.py`
- **Cost:** None.
