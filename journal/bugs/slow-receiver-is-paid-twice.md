# A receiver that booked a packet late was paid twice

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** 40 arrived for a payment of 20.
- **Cause:** An unchanged total after the expiry counted as proof that the packet would never arrive. No deployed receiver reads the expiry.
- **Fix:** That holds only at a Tallow node's own receiver. Others are asked for 15 s more, and the packet then stays in doubt.
- **Test:** `outside/slow-receiver-is-paid-twice`, and `a_packet_that_is_booked_soon_after_its_expiry_is_counted`. The random world has such receivers.
- **Cost:** More payments wait for the operator. See [Doubt](../doubt.md).
