# A maker with no price and a voter on the route together hide the way to pay

**Still open.**

- **Found by:** a sweep of 19,200 simulator seeds. Seed 3981 shows it, in the second release too.
- **Shows as:** Payments by slippage end with T99, "the maker has no live price", for as long as a nearer maker has none. A stated minimum passes. Nothing is lost.
- **Cause:** Not traced. One route to the live maker passes its only voter, so it cannot be confirmed. The other passes the priceless maker as a relay, and is used if that node is no maker.
  Each half was fixed alone: [a priceless maker](priceless-maker-hides-route.md) and [an unconfirmed route](unconfirmed-route-hides-confirmed.md).
- **Tried:** Nothing yet.
- **Test:** `leads/priceless-maker-and-voter-hide-route`, which is expected to fail.
