# The second of two outside payments began though the first had taken its room

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A second after 200, a payment of 400 ended `partial` with 299.58.
- **Cause:** That of [the second bill](second-bill-begins-without-room.md), whose fix left out payments with no set sum to deliver.
- **Fix:** Every outside payment is checked before its first money leaves.
- **Test:** `connectors/second-outside-payment-begins-without-room`.
- **Cost:** None.
