# The rest of a payment that arrived after its refund could never be refunded

- **Found by:** Independent testing of the clients.
- **Showed as:** A payment of 500 waited at a shop's ceiling of 300, and was refunded after a minute. That made room, so the rest arrived. Every later refund said `complete`, and the shop kept 200.
- **Cause:** [An open receipt can be refunded](abandoned-receipt-stays-open.md), and [the first try fixes the amount](repeated-refund-returns-later-payment.md), but nothing stopped the payment.
- **Fix:** A refund that is accepted closes a Tallow payment's receipt, as a review's decision does. An outside sender's stays open, [unless it is paying an invoice](refund-leaves-rest-of-payment-by-url.md).
- **Test:** `business/refund-leaves-rest-of-payment`.
- **Cost:** The payer's payment ends in part.
