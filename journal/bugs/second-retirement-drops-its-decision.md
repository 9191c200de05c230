# A second retirement dropped its decision

- **Found by:** Independent testing of hubs.
- **Showed as:** A second `retire-hub --payouts paid` exits with 0 and says "Retired", but the withdrawal of 100 that the first one returned stays in the customer's balance.
- **Cause:** Any request to retire a retired hub passed for a repeat.
- **Fix:** The node keeps the terms that decided payouts, and refuses others.
- **Test:** `tests/bugs/hubs/second-retirement-drops-its-decision.py`.
- **Cost:** None.
