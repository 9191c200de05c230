# Another payer's close hid a packet that had arrived

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** A shop got 40 for a payment of 20.
- **Cause:** A close begins the total again, and the sender believed an unchanged total on details that others may share.
- **Fix:** Such a total settles no doubt, in either direction.
- **Test:** `outside/other-payers-close-hides-arrived-packet`.
- **Cost:** Without `sole_payer`, a lost packet always waits for the operator.
