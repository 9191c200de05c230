# A minimum that could not be met waited out the timeout

- **Found by:** Independent testing of the fix of [narrow-packets-fail-in-cents](narrow-packets-fail-in-cents.md), which caused it.
- **Showed as:** Behind a connector with little room, a payment that was 12% short stayed pending for its whole timeout, and could end with T04.
- **Cause:** Any shortfall of a narrowed packet was put down to rounding.
- **Fix:** Only one of less than the receiver's unit is.
- **Test:** The script.
- **Cost:** None.
