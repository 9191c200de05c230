# A payout with no memo from before the payee's upgrade stayed listed after it was sent again

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A node of the second release read a payout of 400 with no memo, and was upgraded. The hub lost it and the payer sent it again. The payee still listed 400, and the hub's operator paid that too.
- **Cause:** The line has no trail, and only transfers with a memo were matched with the lost lines of that time.
- **Fix:** One with no memo is matched too, by its amount and once for each lost line. It lowers the sum by no more than is listed, and changes no customer's balance.
- **Test:** `settlement/resent-capital-payout-stays-listed`.
- **Cost:** While the loss is listed, another transfer of just that amount is taken for the repeat, [as new capital is](new-capital-hides-loss-from-before-upgrade.md). The list is right again once the repeat has come.
