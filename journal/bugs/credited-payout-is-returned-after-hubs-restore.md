# A credited payout was returned after a hub's restore

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore, a payout of 100 that its payee has credited is also `returned` to its payer, so the two have 1,100 of 1,000.
- **Cause:** A restored hub's refusal was taken as final for a payout that the lost data may have paid.
- **Fix:** The node journals that a payout has left. If the hub is restored before it answers, the payout is treated as a lost one, which no refusal returns.
- **Test:** `tests/bugs/hubs/credited-payout-is-returned-after-hubs-restore.py`.
- **Cost:** A small record for each payout. Such a payout to a mistyped key stays pending until the operator returns its review.
