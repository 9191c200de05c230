# An outside sender that repeats a packet overpays an invoice

- **Found by:** the fix of [invoice-overpaid](invoice-overpaid.md), which left it.
- **Showed as:** A sender that ignores the receiver's limit pays 100 for an invoice of 99.95. The account gets it all. It can be a tenth over only if the sender's own minimum is that far under its packet.
- **Cause:** A packet that is declined, and comes again no nearer, is taken.
- **Why it seemed to have no fix:** Take a sender whose least unit brings 10, and one that could send less and does not. With 9.95 due, both send the same packets: STREAM gives a receiver no unit
  of the connectors between, and no rate. To refuse both leaves the first unable to pay, as any payer in cents is for most amounts in KES. A packet cannot be taken in part.
- **Tried:** Taking no surplus, which failed as above. On paper, F08 in place of the second try: it is the only answer that tells the two apart, and the first gives up for good when it gets one.
  [Declining while the sender comes nearer](racing-payer-overpays-invoice.md) is built, and spares every sender that heeds the limit.
- **Fix:** An invoice takes at most its account's `overpay` too much, which is [small change](../interledger-edge.md#how-much-too-much-an-invoice-takes) by default. A repeat proves nothing.
- **Test:** `connectors/outside-sender-overpays-invoice`.
