# A maker with no price and a voter on the route together hid the way to pay

- **Found by:** a sweep of 19,200 simulator seeds. Seed 3981 showed it, in the second release too.
- **Showed as:** Payments by slippage ended with T99, "the maker has no live price", for as long as a nearer maker had none. Nothing was lost.
- **Cause:** A search keeps off all that was tried. The good route began as the priceless maker's did, and ended as the unconfirmed one did, so it had more tried lanes than either, and was never offered.
  Each half was fixed alone: [a priceless maker](priceless-maker-hides-route.md) and [an unconfirmed route](unconfirmed-route-hides-confirmed.md).
- **Fix:** When a search only finds what was tried, the makers of each refused route get a turn in which the other makers that were tried are barred.
- **Test:** `makers/priceless-maker-and-voter-hide-route`, and `a_maker_with_no_price_and_a_voter_on_the_nearest_route_do_not_hide_the_way_round_both`.
- **Cost:** More searches for a payment that two makers have failed, within the same bound on each try.
