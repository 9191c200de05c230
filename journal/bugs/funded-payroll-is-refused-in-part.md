# A batch that its balance covered exactly had lines refused

- **Found by:** Independent testing of sending and prices. Two other independent checks found it too.
- **Showed as:** `insufficient_balance` for up to 8% of the lines.
- **Cause:** A Fulfill debited the account at once, but the payment's reservation was freed at the end of the round. Requests in between counted it twice.
- **Fix:** Payments take in their waiting outcomes before any request is handled. That covers payouts, reversals, packets and views too.
- **Test:** `a_batch_may_spend_the_last_cent_of_a_balance`.
- **Cost:** None.
