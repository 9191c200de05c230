# An outside sender that repeats a packet overpays an invoice

**Still open.**

- **Found by:** the fix of [invoice-overpaid](invoice-overpaid.md), which left it.
- **Shows as:** A sender that ignores the receiver's limit pays 100 for an invoice of 99.95. The account gets it all. It can be a tenth over only if the sender's own minimum is that far under its packet.
- **Cause:** A packet that is declined, and comes again no nearer, is taken.
- **Why no fix exists:** Take a sender whose least unit brings 10, and one that could send less and does not. With 9.95 due, both send the same packets: STREAM gives a receiver no unit
  of the connectors between, and no rate. To refuse both leaves the first unable to pay, as any payer in cents is for most amounts in KES. A packet cannot be taken in part.
- **Tried:** Taking no surplus, which failed as above. On paper, F08 in place of the second try: it is the only answer that tells the two apart, and the first gives up for good when it gets one.
  [Declining while the sender comes nearer](racing-payer-overpays-invoice.md) is built, and spares every sender that heeds the limit.
- **Test:** `connectors/outside-sender-overpays-invoice`, which is expected to fail.
