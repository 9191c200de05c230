# A credited receipt arrived again

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** Payer and payee both lost a payment. It was credited with `--lost`, and then repeated, so the payee had it twice.
- **Cause:** Only refunds read what the credit had recorded.
- **Fix:** Money that arrives under that id becomes a review, which cannot be released until the credit is reversed.
- **Test:** `tests/bugs/restores/credited-lost-receipt-arrives-again.py`.
- **Cost:** A node that has been restored looks up one more key for each bundle that it receives.
