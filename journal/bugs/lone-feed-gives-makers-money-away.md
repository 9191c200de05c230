# Under a policy, the feed alone could give a maker's money away

- **Shows as:** With an allowance of 100 KES, a feed at a hundredth of the price sold over 12,000 KES for each dollar.
- **Cause:** A feed confirms its own jumps. And a hedge that sold was counted in the asset sold, though it frees the limit of the other, by a sum that rests on the feed.
- **Fix:** Under a policy, a price over 10% from its anchor halts the asset until two people resume the maker. The anchor is journalled, and moves to the price once a day. A hedge is counted in what it buys.
- **Test:** `makers/lone-feed-gives-makers-money-away`.
