# A neighbour took nearly the whole limit of every exact payment, through an asset of its own

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** To deliver 10 USD for at most 500 cost 490, while an honest route for 10.02 was up. A payment with a stated minimum was taken down to that minimum.
- **Cause:** The search compares a maker's price for a method only with other makers' for that method, so a detour through an invented asset looked free.
  An order that states its terms took the first route that met them.
- **Fix:** A plan that converts is held, from end to end, against the prices of the makers that the node has heard, or against 1 if it ends in the method that it began in.
  If it is over 0.3% worse than any of them, or nobody prices the pair, up to four other routes are priced, as far from it as they can be. The one on which most arrives is taken (`payments/plan/rivals.rs`).
  Between two methods, a route through a node with lasting blame is left out, or a good price that is not honoured would draw every payment.
  An exact payment that may be divided goes in pieces if one bundle would cost over 1% more.
- **Not chosen:** To vet such orders as a slippage is vetted. People state a minimum just because nobody confirms the price, so a poor price must never close a route.
- **Test:** `tests/bugs/peers/invented-asset-takes-limit-of-exact-payment.py`, with an exact amount, a stated minimum, and an honest route that takes only pieces. `a_good_price_that_is_not_honoured_stops_drawing_payments` guards the exception.
- **Cost:** Further searches, and at times a wait for a snapshot, for a plan whose price looks poor.
  The order's limit is still all that guards a payment once the better route is down or full, or has refused it.
