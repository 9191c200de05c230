# A payment with a low minimum never made its packets smaller

- **Found by:** Independent testing of the fixes to outside payments and flights.
- **Showed as:** 100 USD with a minimum of 0.01 failed at a connector that had room for 30 at once.
- **Cause:** The fix for `busy-connector-ends-payment-with-nothing` took the minimum for the rate, and so kept packets at 200 or more.
- **Fix:** Only a rate that the receiver has shown limits the halving. Until there is one, a packet that might bring nothing goes as a probe, and is doubled while it does.
- **Test:** `outside/low-minimum-stops-narrowing`. `outside/narrowed-packet-brings-nothing` guards against the older bug.
- **Cost:** A few more round trips for such a payment.
- **Rejected:** Capping the limit at a part of the amount. A payment of a few cents would again send packets that bring nothing.
