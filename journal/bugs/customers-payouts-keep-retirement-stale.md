# A customer's payouts kept a lost hub from being retired

- **Found by:** Independent testing of recent fixes.
- **Showed as:** With a payout of one cent each second, every request of `retire-hub` was stale at its approval.
- **Cause:** Its words list the pending payouts, and the node goes on taking them.
- **Fix:** A payout that is ordered after the request, and never sent, is left out of the words and always returned. One that may have reached the hub still makes the request stale. Not every unsent payout is returned, since the operator may have paid a listed one by hand.
- **Test:** `tests/bugs/requests/customers-payouts-keep-retirement-stale.py`.
- **Cost:** A request with `--payouts paid` that waits across the upgrade goes stale, since its words now state the rule.
