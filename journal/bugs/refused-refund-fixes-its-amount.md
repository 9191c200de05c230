# A refused refund fixed what later refunds would pay

- **Found by:** Reading the code of refunds.
- **Showed as:** A refund was refused while 400 of 4,000 had arrived. Once all had, the refund paid 400 and was complete.
- **Cause:** The amount was written before the first try, which could still be refused.
- **Fix:** It counts only once that try exists.
- **Test:** `a_refund_that_is_refused_has_not_fixed_its_amount`.
- **Cost:** One more look-up for each refund.
