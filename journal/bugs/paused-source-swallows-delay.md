# A relay gave up at its first deadline if a hop behind it was frozen

- **Found by:** Independent testing of [the wait for a source that is away](absent-source-swallows-delay.md).
- **Showed as:** On a line of four, the first relay or the sender was paused for 5.7 s while the receiver's commit took 7 s. The last relay paid and was not paid, within its bound.
- **Cause:** A frozen hop keeps its connections. So the hops ahead did not know that it was away, and those behind heard no `Delayed`.
- **Fix:** One rule for each side of the frozen hop, and one for the hop itself.
  - *Ahead.* Any flight whose `Delayed` has no answer outlasts its deadline, and holds its Fulfill until the `Extended` comes. That left the `Stranded` frame nothing to say, so it is gone. No release had it.
  - *Behind.* A next hop that is silent when a flight falls due counts as a `Delayed`.
  - *Itself.* So does a relay's own pause over a deadline. A sender that wakes past its deadline still answers a `Delayed`, with the whole 5 s.

  Time still comes only from the sender, once, so no loss passes back. A dishonest hop gains nothing, since a `Delayed` or an `Extended` gave it as much.
- **Not built:** Taking silence for a `Delayed` as soon as it begins. Every busy link would then send frames for all its flights.
- **Test:** `flights/paused-source-swallows-delay`, plain, `--sender` and `--last`. In the simulator, `a_commit_costs_nobody_though_a_node_before_it_is_frozen_at_the_first_deadline` and the two tests after it.
- **Checks that changed:** The witness follows the three rules, from the node's Pings and the gaps between its rounds. It allows late time to any flight that wanted it before its expiry, where it had asked for a source that was away. Tests that made a loss by a silence of 6 s now need 11 s.
- **Cost:** A payment through a frozen hop is given up after 9 s, not 4. A relay whose source gives no time keeps the flight's room for 5 s longer. A pause of over 9 s, or 6.5 s after a conversion, can still cost a payment within the bound. ILP clients' packets get no extra time.
