# A lost close leaves a receipt open

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A payment to a Tallow node's pointer ended `partial` while that node was down, and its receipt stayed open.
- **Cause:** The STREAM close is sent once. `charge-in-an-outage-leaves-receipt-open` has the same cause.
- **Fix:** None yet. Only a pending payment can send, and both must end although their receiver is down. They need a stored closing that outlives its payment, with a limit of its own.
- **Test:** `remittances/lost-close-leaves-receipt-open`, which is expected to fail.
- **Cost:** None.
