# A relay did not know a repriced repeat, and lost the whole swap

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** A maker and the relay after it restarted together in half a second, and the price moved by 0.001%. The relay lost all 399.52 EUR of a swap in flight. The second release lost only the move.
- **Cause:** Rule 6 matched a repeat to its listed copy by the amount too. The copy's own doubt then left no room for what looked like a second bundle, so the next hop was never asked.
- **Fix:** A repeat takes over as much of its listed copy as it has itself, and the rest stays in doubt. A larger one only asks about the copy's amount.
- **Test:** `makers/relay-refuses-repriced-repeat`.
- **Cost:** If the repeat is smaller, the relay [bears the move](relay-bears-price-move.md), as in the second release.
- **First attempt:** To give every repeat its copy's amount. That [let a neighbour pass its bound](repeat-is-inflated-to-a-rejected-bundle.md).
