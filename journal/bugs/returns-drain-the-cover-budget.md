# One customer's returns drained the budget

- **Found by:** Reading the design of [covers](../all-or-nothing.md).
- **Showed as:** 40 returned remittances cost the operator 1.76 of 3 USD, and another customer's firm quote was refused.
- **Cause:** An account's share counted only its open covers.
- **Fix:** It also counts what the account's returns have cost, less what its payments have brought since. Losses on prices do not count, so a firm with one account can still spend its whole budget on them.
- **Test:** `remittances/returns-drain-the-cover-budget`.
- **Cost:** One account's returns can use only half the budget. Its payments then go uncovered until a renewal, and `budget_low` comes halfway there.
