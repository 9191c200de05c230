# A script paused a hub that then got no payout

This was a fault of two scripts, and not of the product.

- **Found by:** CI, at 29c1ea05, as "MISSED the amount of funding/hub_client/reading.rs on_line 2".
- **Showed as:** `hubs/returned-hub-shows-payout-made-after-all` failed to set up in 22 of 120 runs on two busy cores. `postings.py` runs it beside many simulations, and threw its output away.
- **Cause:** The script paused the hub, ordered a payout, and paused the payer. A node has one batch under way at a time, so if an empty one was unanswered, the payout had not left.
- **Wrong guesses:** That two scripts took the same ports, and that the script ended before the node's next check of its books.
- **Fix:** `pay_unheard` sees whether the hub has paid while the payer is paused. If not, it has the money paid back, and makes another payout. `settlement/retire-hub-mixed-payouts` had the same race. `postings.py` now prints what a script said.
- **Test:** Each of the three scripts that use it held in 60 of 60 runs on two busy cores.
- **Cost:** None.
