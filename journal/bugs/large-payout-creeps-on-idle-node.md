# A funded payout crept in at a cent a second

- **Found by:** independent testing with a record of requests.
- **Showed as:** A payout of 400 stayed pending with 400.02 free at the hub.
- **Cause:** The free money was kept for an idle lane's grant, which no income would complete. The payouts got a cent in each plan, and those cents counted as income.
- **Fix:** That of [the small balance](small-balance-funds-no-lane.md). At first a payout still crept, because a lane's least grant followed the free money, and the payouts' cent left it a cent short each time. The allocator now compares with what is really left.
- **Test:** `lab/tests/engine/endings/little_money.rs`, which failed on 27 of 40 seeds, and `settlement/large-payout-creeps-on-idle-node`.
- **Cost:** None.
