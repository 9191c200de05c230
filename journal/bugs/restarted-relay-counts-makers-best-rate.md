# A relay that restarts with the maker before it counts the maker's best recent rate

- **Found by:** The simulator, on seeds 40295, 41542, 42893 and 43765, four of 4,500. Only the first and third were traced.
- **Showed as:** The maker paid 145.610 KES for a swap that it had priced at 145.582, and the relay kept the difference.
- **Cause:** With no price yet, the maker asks about the swap at its best rate of the last 30 s. The relay has forgotten the first copy too, so it counts all that the question offers. This is [its loss at a fall](relay-bears-price-move.md) the other way round.
- **Tried:** To have a relay take only the least that covers what its next hop has counted. Two of the seeds then passed and 43765 did not. Seeds 43945 and 44224 newly failed, since the payee earned less than the audit saw it answer. It was dropped.
- **Fix:** [Flights](../flights.md). Each node counts the amounts that it recorded. The test is now a scenario that showed it on 19 of 20 seeds, and shows it on none.
- **Test:** `makers/restarted-relay-counts-makers-best-rate`.
