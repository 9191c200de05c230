# A neighbour took 13% of a swap by making eleven conversions of it

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** 20 USD brought 17.40 EUR, where the trusted maker gave 19.80.
- **Cause:** A quote could lie under another maker's price by that maker's spread for each conversion, and the liar chose their number.
- **Fix:** The spread is allowed once for a run of conversions, or once for each of two sources that price it between them.
- **Test:** `peers/chain-of-makers-multiplies-spread`.
- **Cost:** An honest chain that is dearer than a direct maker by more than the band needs a stated minimum.
