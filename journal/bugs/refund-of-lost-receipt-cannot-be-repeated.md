# Refund of lost receipt cannot be repeated

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A refund could not be repeated if its receipt was lost too, so the account kept what its payer had got back.
- **Cause:** A refund needs a receipt, and a credit made none.
- **Fix:** `tallow deposit --lost ID` keeps what a refund needs, once for each receipt. It writes no receipt, since a payer's node would take that for the count of its own payment.
- **Test:** `tests/bugs/restores/refund-of-lost-receipt-cannot-be-repeated.py`.
- **Cost:** The operator must name the receipt, so the finder's script gained that step.
