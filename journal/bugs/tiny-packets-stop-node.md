# One customer with 1 USD stopped the node by paying itself in tiny packets

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** With 1,600 such payments, everybody else's were refused or stayed pending, after a restart too.
- **Cause:** A lane bounds what one round can send over it. Nothing bounded the payments that end at their own node, so each round sent 256 packets of every one.
- **Fix:** A round sends 1,024 such packets. The other payments wait in a line in which accounts take turns, and an account whose payments have waited there for half a second is refused new ones with `busy`.
- **Test:** `payments_to_the_nodes_own_accounts_take_turns_in_bounded_rounds` in the engine's tests.
- **Cost:** Payments of many bundles within one node share 1,024 packets a round.
