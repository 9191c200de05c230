# A dead next hop blocks a funded route while the hub is down

**Open.**

- **Found by:** Independent testing of the bound, prices and routes.
- **Shows as:** With 420 overdue, a payment of 100 to a healthy node fails.
- **Cause:** The source's bound of 1,500, less its hold of 1,000 and the 420, leaves 80.
- **Why it is not fixed:** The bound forbids it. The source can capture its 1,000 when the hub returns, and both next hops can fulfil late, which makes 1,520. Until then the relay sees just what it sees here. [Refusing the 420 instead](dead-next-hop-and-hub-shut-other-routes.md) fails payments with no second fault. A larger `cap_in` makes room.
- **Other ways, tried on paper:** The source could promise to release part of its hold, but only the hub enforces a release, so a dishonest source would capture it after all.
  The relay could set what it earns from the source against that hold, but it has paid as much on, and the bound counts those earnings already.
  A larger default `cap_in` raises the bound, and a dead hop with a larger flight fills it again.
  The payment is `whole`, so its sender may not split it to fit the 80.
- **Test:** `flights/dead-hop-in-hub-outage-blocks-funded-route`, which is expected to fail.
