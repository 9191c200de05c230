# A relay that announced no fee and carried nothing failed payments by slippage

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** None of 10 payments went by the honest relay, whose fee is 1.5%. Nothing was sent. It took an honest route that is dearer than the liar's by more than the slippage.
- **Cause:** The cheapest route is the quote, and sets the payment's minimum. To the sender, the liar looks like an honest relay that is full, and then a dearer one may get the payment only if the slippage covers it.
- **Fix:** A route that has refused a payment for a second, with no other way found, counts as down for that destination's next quotes: for a minute, and twice as long after each trial that fails, up to an hour.
  The other route is quoted at its own price and held to the lowest recent fee, just as if the liar were absent. A minimum that is set never moves.
- **Tried before:** Taking the quote at the last fee that was paid, or at 1% after a refusal. Honest payments got minimums up to 1% under their payers' limits (`refusal-widens-next-slippage`), so that was undone.
- **Test:** `peers/unhonoured-fee-fails-payments`, and the three tests in `crates/lab/tests/engine/choices.rs` that name a fee that is never honoured.
- **Cost:** The payments of each trial's first second still fail, with nothing sent, since a full relay must not raise their price. A fee that was quoted counts for its minute. A cheap relay that was full, and had not delivered for a minute, waits for its next trial.
