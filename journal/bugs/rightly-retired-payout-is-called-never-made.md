# A rightly retired payout was called never made

- **Found by:** Independent testing of the fixes of hubs.
- **Showed as:** A payout of 100 is made, lost with its hub, and retired as paid. After the hub's restore a review says that it was "never made", and to pay it or credit it. Either doubles it.
- **Cause:** The fix of [the hub that paid again](returned-hub-pays-again-what-operator-paid.md) took a statement without the payout for proof, and left no way to repeat it under its key.
- **Fix:** [The review](../hub-arrears.md#what-only-the-operator-knows) says only that the statement lacks it. Its return orders it again under its own key, which the payee credits once. The node cannot do that unasked, since `paid` may also mean paid by hand. The return is refused if the equity has gone, and for a withdrawal at a hub of 7ee4699c, which would list it as new.
- **Test:** `rightly-retired-payout-is-called-never-made.py` and `payouts-review-takes-two.py` in `tests/bugs/hubs`.
- **Cost:** Until the operator decides, the sum stays in the equity, where the retirement put it, and `status` has a problem.
