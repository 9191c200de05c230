# A payment of which nothing arrived ended as `partial` when it was written off

- **Found by:** [The random world](../random-world.md), minutes after the change that caused it. No release had it.
- **Showed as:** `partial`, with 0 sent, for a payment that its receiver had refused and not yet closed.
- **Cause:** A write-off of a payment with nothing in doubt always gave that state.
- **Fix:** It asks the one function that chooses between `failed` and `partial`.
- **Test:** The script `trading` of the world, in about one seed of 13.
- **Cost:** None.
