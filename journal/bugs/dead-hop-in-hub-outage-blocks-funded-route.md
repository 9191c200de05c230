# A dead next hop blocks a funded route while the hub is down

**Open.**

- **Found by:** Independent testing of the bound, prices and routes.
- **Shows as:** With 420 overdue, a payment of 100 to a healthy node fails.
- **Cause:** The source's bound of 1,500, less its hold of 1,000 and the 420, leaves 80.
- **Why no fix exists:** Take two runs, with 1,000 prepaid to the source, the hub down and 420 overdue. In one all are honest. In the other the source and both next hops collude: they fulfil the 420 and the 100 late, and the source captures its 1,000 when the hub returns.
  The relay sees the same in both until it has passed the 100 on. The first needs it to, and in the second that costs 1,520 on a bound of 1,500.
  Prepaying less only moves the case. An overdue flight uses none of the credit that the source has to spend, so enough dead next hops fill any bound while both lanes are funded.
  [Refusing the 420 instead](dead-next-hop-and-hub-shut-other-routes.md) fails payments with no second fault. A larger `cap_in` makes room.
- **Built, and dropped:** Each held the strict script.

  | Attempt | What it broke |
  |---|---|
  | While the hub is down, overdue flights take none of the lane's room | The bound. With three stalled next hops, 620 was overdue beside the hold of 1,000 on real processes, and 1,200 in the simulator. No engine test noticed, so `overdue_flights_stay_within_the_bound_while_the_hub_cannot_lower_the_hold` was added |
  | Prepay 625 of a hold of 1,000, to leave room for two of the largest bundles | Every lane lost three eighths of its credit, and 22 of 583 engine tests failed. Many expect a full hold, and in some a payment that the hold had carried through an outage was refused. The bug stayed: 420 to the healthy node failed after 65 s, and so did 100 once a second hop had died with 400 |

- **Other ways, tried on paper:** The source could promise to release part of its hold, but only the hub enforces a release, so a dishonest source would capture it after all.
  The relay could set what it earns from the source against that hold, but it has paid as much on, and the bound counts those earnings already.
  The payment is `whole`, so its sender may not split it to fit the 80.
- **Test:** `flights/dead-hop-in-hub-outage-blocks-funded-route`, which is expected to fail.
