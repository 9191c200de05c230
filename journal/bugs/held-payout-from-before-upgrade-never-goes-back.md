# A held payout from before the upgrade, which the hub had lost, was returned to nobody

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** The second release held 60 for review. After the upgrade the hub lost the line, and the payer sent it again. The operator returned the repeat as the same, and then the first. Nothing went back, and the payee listed 60 too much.
- **Cause:** The first review stayed on the lost line, whose refund is dropped. In the other order, the repeat was still counted against a deposit that the account no longer had.
- **Fix:** A review that is still held moves to its repeat's line. One that is returned first leaves the count, so its repeat really goes back.
- **Test:** `settlement/held-payout-from-before-upgrade-never-goes-back`, which decides in both orders.
- **Cost:** None. Lost deposits of that release with one sender, account and amount cannot be told apart, so the refund may name another of them.
