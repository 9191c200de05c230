# A lost close leaves a receipt open

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A payment to a Tallow node's pointer ended `partial` while that node was down, and its receipt stayed open.
- **Cause:** The STREAM close is sent once. `charge-in-an-outage-leaves-receipt-open` has the same cause.
- **Fix:** A payment that ends with its closing unanswered stores the sealed packet, which is sent until the receiver answers. See `payments/closings.rs`. It is never repeated on an address that others may pay, since a close resets the total that settles their doubts.
- **Test:** `remittances/lost-close-leaves-receipt-open`.
- **Cost:** Two records, and in the end a packet a minute. A receiver that is away for over a day keeps its receipt open.
