# The only route, through two makers with equal prices, was refused as off the market

- **Found by:** Independent testing of the fix to `chain-of-makers-multiplies-spread`.
- **Showed as:** Through a trusted maker and an untrusted one, each with a spread of 1.2%, every payment by slippage got T99.
- **Cause:** A run of conversions is allowed one spread, and the trusted maker's own conversion used that up.
- **Fix:** What this node and trusted makers keep is taken off the amount before the run is judged, as relays' fees are. A liar cannot choose those spreads, and gets none of them.
- **Test:** `payments/honest-chain-is-called-off-market`.
- **Cost:** A route that a liar leads through a trusted maker may cost that maker's spread as well. Untrusted makers still share one spread and the band, so a dear chain of them needs a stated minimum or trust.
