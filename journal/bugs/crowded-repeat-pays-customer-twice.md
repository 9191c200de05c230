# A customer kept a payment that its own changed node had taken

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** It paid in 450 and ended with 849.96, while the payment said `failed`. That took a short crash and one stalled packet, or a pause of 7 s.
- **Cause:** The payment's repeat was dropped, and the word of the receiver's node then decided.
- **Fix:** [Flights](../flights.md). A payment does not end unpaid before the next hop has answered for each of its flights.
- **Test:** `peers/crowded-repeat-pays-customer-twice`.
