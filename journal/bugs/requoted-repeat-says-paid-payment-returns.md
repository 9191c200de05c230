# A repeat with a new quote said that a paid payment was coming back

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A firm quote and its payment were lost, and both steps were run again at a price 0.5% better. The repeat stayed `returning` and advised a new key, though the payee had all 99.39. With an ordinary quote it was `complete` with 101.43 delivered, where 99.89 had arrived.
- **Cause:** Only a minimum from a slippage gave way to the receiver's tally. One from a quote is just as much today's. [The earlier fix](restore-loses-paid-firm-quote.md) had mended only the repeat that names the first quote.
- **Fix:** A repeat that names a quote takes the receiver's word that the payment was completed, and its figure for what arrived. The minimum gives way only once the receiver has closed the payment, so nothing is sent under it.
- **Test:** `restores/requoted-repeat-says-paid-payment-returns` in both forms, and `restores/requoted-repeat-books-what-arrived` for the nearest histories.
- **Cost:** While repeats are expected, a receiver can understate what a quoted payment brought it, as it could for one by slippage. It is not paid again for that.
- **Limits:** A firm quote that fixes what arrives costs the amount that the repeat names, since nobody has kept the first. [With 7ee4699c the margin is lost](released-receivers-requoted-repeat-costs-less.md).
  Two cases were only read: a repeat counts no less than a minimum that it states with no quote, and no less than its quote's rate if the lost payment was still open at its receiver.
