# Pieces that had been written off went back at any price

- **Found by:** A lead from independent testing of a record of clients' requests, and a script that followed it.
- **Showed as:** 428.57 of an atomic payment arrived unanswered, and was written off. Its relay then raised its fee to a tenth, and 385.68 came back.
- **Cause:** The minimum of a return went by what the account had paid, which was nothing.
- **Fix:** The sender also asks for what was written off and has arrived, less the cover's share. `--accept` ends that demand, and now takes a payment that was wholly written off.
- **Test:** `remittances/written-off-pieces-return-at-any-price`.
- **Cost:** Such a return waits while the price is bad, as others do.
- **Limits:** The payment's `minimum` shows only the account's part. Once the account has been restored by a try that fell short, the rest has no minimum. A receiver on 7ee4699c does not say what it took.
