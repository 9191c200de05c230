# A relay that has restarted passes on no extra time

- **Found by:** The search for siblings of [a broken link that swallowed a delay](broken-link-swallows-later-delay.md).
- **Showed as:** On a line of four, the first relay restarts and the receiver's commit is slow. The second relay loses the payment.
- **Cause:** A flight of the last run no longer knows the deadline that it first set, so it ignores `Delayed`. Its `Open` has the later deadline, which a marked flight ignores.
- **Fix:** A start counts as a `Delayed` for every relayed flight, so the relay asks its source, and passes the answer on. `Extended` now has the source's new deadline too, by which a restarted node goes.
  A sender that has restarted had the same fault, and now gives the time when it is asked.
- **Tried first:** Taking a later deadline in an `Open` or a mark for an offer of time. The witness refused that, since it accepts only time that an `Extended` gave. It still does, and after a start only one that came since.
- **Test:** `flights/restart-swallows-later-delay`, and `a_slow_commit_costs_nobody_whichever_nodes_before_it_restart`.
- **Cost:** A sender that has restarted may wait about 10 s for a flight, not 8.
