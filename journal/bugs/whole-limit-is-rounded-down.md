# A whole payment within seven eighths of the cap failed with F08

- **Found by:** Independent testing of sending and prices.
- **Showed as:** 1,008 refused where 1,008.87 may go.
- **Cause:** Announced sizes keep three digits, rounded down, and were taken as exact.
- **Fix:** A whole payment is sent if the true size may allow it, and the lane decides. The node's own lanes are judged exactly.
- **Test:** `a_whole_payment_may_take_all_of_seven_eighths_of_a_cap`.
- **Cost:** One that is up to 1% over another node's limit waits for its timeout with T04.
