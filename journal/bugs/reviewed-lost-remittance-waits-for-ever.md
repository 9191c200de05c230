# A lost remittance that becomes a review never gets a last status

**Open.** No fix has been tried.

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A remittance that its receiver's restore has lost stays `waiting` or `taken` at its sender if it became a review, or was taken and not credited.
- **Cause:** [The earlier fix](lost-remittance-waits-for-ever.md) signs `credited` only before the review opens, and a decision on that review signs nothing.
- **Way round:** Credit it with `--lost` before the sender asks.
- **Test:** `restores/reviewed-lost-remittance-waits-for-ever`, which is expected to fail.
