# A relay gave up at its first deadline if a hop behind it was away

- **Found by:** The search for siblings of [a restart that swallowed a delay](restart-swallows-later-delay.md).
- **Showed as:** On a line of four, the first relay was down for 5.5 s while the receiver's commit took 7 s. The sender waited, but the second relay lost the payment.
- **Cause:** A relay took "no `Extended` yet" for "no more time", though its source could not have answered.
- **Fix:** A flight that wants time while its source is away is *stranded*, and a new frame tells the hops ahead. It outlasts its deadline, but holds any Fulfill until the `Extended` comes. So no loss passes back to the source. [Every unanswered `Delayed`](paused-source-swallows-delay.md) now does that, and the frame is gone.
- **Test:** `flights/restart-swallows-later-delay --away`, `a_slow_commit_costs_nobody_though_a_node_before_it_is_away_at_the_first_deadline` and `a_relay_passes_no_loss_to_a_source_that_is_away_beyond_the_extra_time`.
- **Cost:** Such a flight keeps its room for up to 5 s longer, which its source could have asked for anyway.
