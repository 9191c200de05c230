# The rest of a payment to an account's pointer cannot be refunded after an early refund

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A payment of 500 stalled for over a minute, and its first 300 were refunded. The rest then arrived, each later refund exited with 0, and the shop kept 200.
- **Cause:** That of [an invoice's URL](refund-leaves-rest-of-payment-by-url.md). A connection to a pointer is left open by its refund, since it may bring other payments.
- **Not built:** To close it too. An outside sender's next payment on that connection would then meet a new receipt, whose total begins again.
- **Fix:** A refund always closes its receipt. The next receipt carries the connection's total on, so the fear above was wrong.
- **Test:** `business/refund-leaves-rest-of-payment-by-url --pointer`.
