# A released review could be returned

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** At an account that pays out, `review release` and then `review return` both succeeded.
- **Cause:** Such a review stays `held` until it is paid out, and nothing recorded its release.
- **Fix:** `payout.released` does, and `review return` then refuses. `screened` could not serve, since an operator may still return what was never screened.
- **Test:** `remittances/released-review-is-returned`.
- **Cost:** A stored field. What 7ee4699c released lacks it, and can still be returned.
