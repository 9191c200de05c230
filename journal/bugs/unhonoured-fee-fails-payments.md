# A relay that announces no fee and carries nothing fails payments by slippage

**Still open.**

- **Found by:** Independent testing as a dishonest peer.
- **Shows as:** None of 10 payments goes by the honest relay, whose fee is 1.5%. Nothing is sent. It takes an honest route that is dearer than the liar's by more than the slippage.
- **Cause:** The cheapest route is the quote, and sets the payment's minimum. To the sender, the liar looks like an honest relay that is full, and then a dearer one may get the payment only if the slippage covers it.
- **Tried:** Taking the quote at the last fee that was paid, or at 1% after a refusal. The script passed, but honest payments got minimums up to 1% under their payers' limits (`refusal-widens-next-slippage`), so that was undone. A route that was only planned is still not remembered as the lowest fee.
- **Not tried:** Leaving a relay out of quotes once it has refused several whole payments.
- **Test:** `peers/unhonoured-fee-fails-payments`, which is expected to fail.
