# A route that nobody could confirm hid one that another maker would

- **Found by:** Independent testing of suspected bugs.
- **Showed as:** Payments by slippage failed with T99, with no fault.
- **Cause:** The wide panel was seated round one unconfirmed route, and never round the next.
- **Fix:** Each unconfirmed route gets a panel of its own in turn.
- **Test:** The script of the same name in `tests/bugs`, and simulator seed 511209.
- **Cost:** More asks while no route is confirmed.
