# A gift to a screened account passed in a gap of the node's own feed

- **Found by:** Independent testing of [the rule against such gifts](trusted-gift-beats-own-price.md).
- **Showed as:** A swap at ten times the node's own price was only put off, and passed once the feed missed 5 s.
- **Cause:** A node whose own price had expired was taken for one that has none. So was one that had just started.
- **Fix:** If the node's terms or its last prices cover the pair, a screened swap waits for a live price of its own.
- **Test:** `flights/gift-waits-for-a-gap-in-the-feed`.
- **Cost:** While a maker's own feed is down, its screened accounts cannot swap those assets.
