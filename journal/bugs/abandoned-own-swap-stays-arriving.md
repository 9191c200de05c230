# A settled payment between two accounts of one node leaves its receipt open for ever

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A swap to an account of the same node was written off with a piece at a frozen maker. Its receipt never closed.
- **Cause:** A receipt at home was closed only when its payment ended as `partial`.
- **Fix:** It is closed for `abandoned` too. An atomic payment's is not, since that would credit its pieces: its gathering ends by its date.
- **Test:** `payments/abandoned-own-swap-stays-arriving`, and `payments/abandoned-own-atomic-swap-credits-nothing`.
- **Cost:** Abandoning such a payment waits for its receipt, if that has moved to the store.
