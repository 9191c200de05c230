# A payment that was listed as pending was gone after a restart

- **Found by:** Independent testing of sending and prices.
- **Showed as:** 404 for its key.
- **Cause:** The list showed payments that had not been journalled.
- **Fix:** It journals each that it shows, as reading one by its key does.
- **Test:** `a_payment_that_was_listed_as_pending_outlives_a_crash`.
- **Cost:** A listed payment that never finds room ends as `failed`, where it would have got `busy`.
