# The rest of a payment to an invoice's URL could not be refunded

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A payment of 500 to an invoice's URL waited at a ceiling of 300, and was refunded after a minute. That made room, so the rest arrived. Every later refund said `complete`, and the shop kept 200.
- **Cause:** A payment to a URL goes by plain STREAM, and [the first fix](refund-leaves-rest-of-payment.md) left every such receipt open.
- **Fix:** A refund closes the receipt of a connection whose invoice is still open, as a review's decision does. What arrives later gets a receipt of its own, which can be refunded.
- **Test:** `business/refund-leaves-rest-of-payment-by-url`.
- **Cost:** Such a payment has two receipts. The refund does not stop its sender: voiding the invoice does.
