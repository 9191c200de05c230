# A restart left a wallet's incoming payment open

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A payment to a wallet address spanned a restart and was complete, but the wallet heard of it only at the expiry.
- **Cause:** Only a task knew of the incoming payment.
- **Fix:** It is kept in a bookmark from before the payment begins, and every start takes those up, a standby's too. Its token is not stored: the node asks for another.
- **Test:** `tests/bugs/clients/restart-leaves-wallet-payment-open.py`.
- **Cost:** One more commit before a payment to a wallet address, and one after it.
