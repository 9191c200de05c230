# A closed account's payment went on after a reopening

- **Found by:** Independent testing of cases that the journal admitted.
- **Showed as:** It stayed pending, and then completed.
- **Cause:** A payment noticed the closing only when it next woke, and one that waits for a dead node sleeps.
- **Fix:** Closing or freezing an account stops its payments there and then, and journals that.
- **Test:** `a_closed_accounts_payment_does_not_go_on_when_it_is_reopened`.
- **Cost:** One record for each pending payment of the account.
