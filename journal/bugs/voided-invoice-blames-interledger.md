# A voided invoice "cannot be paid over Interledger"

- **Found by:** independent testing of the clients.
- **Showed as:** That was the refusal of a payment to its URL.
- **Cause:** Open Payments has no such state, so the invoice only lists no methods. The payer took that for a wallet with other methods than ILP.
- **Fix:** For an empty list the refusal says that it takes no more money, and may have been voided.
- **Test:** `tests/bugs/connectors/voided-invoice-blames-interledger.py`.
- **Cost:** None.
