# A payment that ran out of time was reported as F07

- **Found by:** Independent testing of sending and prices.
- **Showed as:** Advice that the address was wrong.
- **Cause:** The answer to the sender's own closing was taken as the cause.
- **Fix:** It never is. A payment that is abandoned before any refusal says so too.
- **Test:** `a_payment_that_only_runs_out_of_time_says_so`.
- **Cost:** None.
