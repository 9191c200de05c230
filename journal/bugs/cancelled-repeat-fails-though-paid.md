# A repeat that was turned down failed, though it had been paid

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A lost payment's repeat waited for approval. A cancellation got `failed`, and the key could never be booked.
- **Cause:** A cancellation or rejection of a waiting order asked no receiver.
- **Fix:** While repeats are expected, such an order becomes a payment that only asks.
- **Test:** `restores/cancelled-repeat-fails-though-paid`.
- **Cost:** In that day a rejected key reads as a payment, which is `failed` if nothing had arrived. The rows of a file that is rejected as one are not asked about.
