# A receiver that was to get exactly 10 took the whole limit of 500

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** `complete`, sent 500.00, delivered 0.00.
- **Cause:** The sender copied the receiver's total, and sent what that said was lacking.
- **Fix:** To take a bundle is to accept the least sealed into it, and `delivered` never counts less (`payments/totals.rs`). Each piece of an exact amount is sealed with 99% of its planned rate, so the order's limit is no longer what bounds a lie.
- **Test:** The script of the same name in `tests/bugs`, and `a_receiver_that_denies_an_exact_amount_gains_no_more_than_the_slippage`.
- **Cost:** A lying receiver can still gain 1% on the pieces before the last. A piece that meets a price over 1% worse than planned is planned again.
