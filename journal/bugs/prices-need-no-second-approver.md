# The feed's holder could sell the maker's money alone

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** Under a policy, 90 USD bought 899 EUR at a true price of 1.
- **Cause:** A jump was confirmed by the same feed that made it.
- **Fix:** None more was needed: [a move of over 10% in a day takes two](lone-feed-gives-makers-money-away.md), as the guide says.
- **Test:** `tests/bugs/requests/prices-need-no-second-approver.py`.
- **Cost:** None.
