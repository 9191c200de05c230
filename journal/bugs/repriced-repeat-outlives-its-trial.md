# A repriced repeat outlived its sender's trial

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After two crashes a relay lost 5 to a neighbour, and blamed nobody.
- **Cause:** The first fix of [a repriced repeat](relay-refuses-repriced-repeat.md) replaced its deadline by a question's, so the next hop counted it 11 s after its payer had given it up.
- **Fix:** It keeps its own deadline.
- **Test:** `peers/repriced-repeat-outlives-its-trial`.
- **Cost:** None.
