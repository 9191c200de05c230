# A quote that was a little too good, and never honoured, made every swap by slippage fail

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** A neighbour quoted 1.8% over the market and rejected each bundle. Six of six payments failed, though a trusted maker had room.
- **Cause:** The first plan set the minimum for good, and the honest route could not meet it.
- **Fix:** The slippage counts from the quote, or from the best mid price of those who confirm it if that is lower. A trusted maker's own quote counts in full.
- **Test:** `tests/bugs/peers/unhonoured-quote-fails-payments.py`.
- **Cost:** When an honest maker beats all others' mid prices, the minimum is lower by that much, which is at most the band.

Tolls cannot end it: they stop at 1%, and keys are free. Setting the minimum anew after a refusal would let it follow a falling market, and change a figure that the API has shown.
