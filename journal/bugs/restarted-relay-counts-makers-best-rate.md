# A relay that restarts with the maker before it counts the maker's best recent rate

**Still open.**

- **Found by:** The simulator, on seed 40295, one of 1,500.
- **Shows as:** The maker paid 145.610 KES for a swap that it had priced at 145.582, and the relay kept the difference.
- **Cause:** With no price yet, the maker asks about the swap at its best rate of the last 30 s. The relay has forgotten the first copy too, so it counts all that the question offers. This is [its loss at a fall](relay-bears-price-move.md) the other way round.
- **Not built:** To have a relay lower what it takes in step with what its next hop has counted. Rounding its fee back would still miss the first amount.
- **Test:** `makers/restarted-relay-counts-makers-best-rate`, which is expected to fail.
