# A peer without `Open` was never asked again for a bundle that it had dropped

- **Found by:** The random world, in seed 612492. The world was first made to restart that peer, and a second reading of that change found that it hid a fault.
- **Showed as:** A payment stayed pending long after its timeout, for as long as the connection lasted.
- **Cause:** Overdue flights were named again every 15 s only on links with `Open`. Any peer can leave out its `Hello`.
- **Fix:** Such a peer is asked as often, by the expired copy of the Prepare that a new connection sends.
- **Test:** `a_swallowed_bundle_is_asked_about_while_the_connection_lasts` in `crates/lab/tests/engine`. The seed passes with no restart.
- **Cost:** One short frame for each overdue flight every 15 s, on such links only.
