# Closing an account left a STREAM receipt open for good

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** The payer ended `partial` with 30 of 100, and the receipt stayed open and not `short`, even after the account was reopened.
- **Cause:** The receiver turned away every packet for a closed account before it looked for a close. The payer takes any sealed reply to its close for the end.
- **Fix:** That reply now closes the receipt too, once it is durable, as for a payment to a Tallow address.
- **Test:** `clients/closed-account-leaves-wallet-receipt-open`.
- **Cost:** None.
