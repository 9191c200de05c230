# A later piece of a payment changed its receipt's memo

- **Found by:** reading the receiver.
- **Showed as:** A receipt that had said `order 1` said `order 2`. It takes a dishonest payer.
- **Cause:** Each piece wrote its memo into the receipt.
- **Fix:** Only the first does, as with the payer and the return address.
- **Test:** `peers/later-piece-changes-memo`.
- **Cost:** None.
