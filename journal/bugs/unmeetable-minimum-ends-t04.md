# A minimum that could not be met waited out the timeout

- **Found by:** Independent testing of the fix of [narrow-packets-fail-in-cents](narrow-packets-fail-in-cents.md), which caused it.
- **Showed as:** Behind a connector with little room, a payment that was 12% short stayed pending for its whole timeout, and could end with T04.
- **Cause:** Any shortfall of a narrowed packet was put down to rounding.
- **Fix:** The sender measures the rounding with a slightly smaller packet: no unit on the way is larger than the difference between two amounts that arrive. A shortfall of over two such units is final, after one more try at full width.
- **Test:** `connectors/unmeetable-minimum-ends-t04`, and `outside::doubt::cents::a_rate_that_no_rounding_explains_fails_without_waiting_for_room`.
- **Cost:** One more narrow packet before a wide one. While the packets that fit fall short by only a few of the receiver's units, a wider one might pass, so the payment still waits for room.
- **Tried before:** Excusing only a shortfall of under one of the receiver's units. That [failed payments behind a connector with a larger unit](narrow-packet-fails-behind-cents-connector.md).
