# Three seconds of T04 ended a payment with nothing delivered

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** `partial` after 0.6 s of 40, with 0.0078 charged and nothing arrived.
- **Cause:** Packets were halved until one brought less than the receiver's unit. The receiver fulfilled that as zero, which counted as a dispute.
- **Fix:** While anything is due, a packet is planned to bring at least one unit. Without a quote, the minimum's rate limits the halving.
- **Test:** `outside/busy-connector-ends-payment-with-nothing`.
- **Cost:** None.
