# A relay that restarts with the maker before it bears a fall of the price

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** With a swap of 400 in flight and a fall of 0.5%, the relay loses 2, within its bound. Both earlier releases do too.
- **Cause:** The maker prices its repeat anew, and the relay counts that, while the next hop has counted the first copy.
- **Tried:** To raise the repeat to the first copy's amount. A neighbour could then [pass its bound](repeat-is-inflated-to-a-rejected-bundle.md). Most bundles are not listed, so the relay does not even know that amount.
- **Fix:** [Flights](../flights.md). Nothing is sent or priced again, and each node counts the amounts that it recorded.
- **Test:** `makers/relay-refuses-repriced-repeat --fall`.
