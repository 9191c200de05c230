# A waiting withdrawal held up lost payouts

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore, a lost payout of 10 is not made again while its customer has a withdrawal of 5 waiting, so an operator who follows the guide gives the payee's node 20.
- **Cause:** A lost payout joined the end of its customer's queue.
- **Fix:** Lost payouts go first, in a queue of their own. The withdrawal shows `waits_for: hub_restore`.
- **Test:** `tests/bugs/hubs/waiting-withdrawal-holds-up-lost-payouts.py`.
- **Cost:** None.
