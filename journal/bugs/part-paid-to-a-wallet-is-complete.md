# A part of a payment to a wallet address was listed as complete

- **Found by:** Paying 2,000 USD to a Tallow account's wallet address with the hub down. A tenth arrived, and its receipt said `complete`.
- **Cause:** Only bundles for a Tallow address said what the whole was. A payment to a URL goes in plain STREAM packets, which have no word for that.
- **Fix:** The packet that closes a connection to a Tallow node's own receiver says how much is lacking. Until then the receipt is `open`. A sender outside Tallow still cannot say.
- **Test:** `business/part-paid-to-a-wallet-is-complete`.
