# A minimum that could not be met waited out the timeout

**Still open.**

- **Found by:** Independent testing of the fix of [narrow-packets-fail-in-cents](narrow-packets-fail-in-cents.md), which caused it.
- **Shows as:** Behind a connector with little room, a payment that was 12% short stayed pending for its whole timeout, and could end with T04.
- **Cause:** Any shortfall of a narrowed packet was put down to rounding.
- **Tried:** Excusing only a shortfall of under one of the receiver's units. That [failed payments behind a connector with a larger unit](narrow-packet-fails-behind-cents-connector.md), so it was undone. One try at full width before failing might serve both.
- **Test:** `connectors/unmeetable-minimum-ends-t04`, which is expected to fail.
