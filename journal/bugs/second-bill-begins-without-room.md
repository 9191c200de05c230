# The second of two bills began though the first had taken its room

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A second after a bill of 200, one of 400 ended `partial` with 299, at a maker that may sell 500.
- **Cause:** [The check of room](exact-outside-payment-skips-room-check.md) was left to the maker if the plan covered the whole cost. But an outside plan is sent one packet at a time.
- **Fix:** A bill's cost is always checked, which counts the node's own swaps since the snapshot.
- **Test:** `connectors/second-bill-begins-without-room`.
- **Cost:** None.
