# A route through another peer was never offered

- **Found by:** Simulator seed 507053.
- **Showed as:** A node could not pay by slippage, though a maker would have confirmed the price on one route.
- **Cause:** Every lane of that route had been part of a refused one, most of them for a maker with no price. So keeping off tried lanes led back to a shorter refused route.
- **Fix:** The search's last resort keeps off the first lanes that were refused, and off makers that have just had no price.
- **Test:** `every_node_pays_again_past_makers_with_no_price_and_prices_that_nobody_confirms`.
- **Cost:** Up to two more searches for a payment that no route will carry.
