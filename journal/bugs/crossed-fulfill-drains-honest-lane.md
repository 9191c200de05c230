# After one restart of a relay, a neighbour drained an honest lane and was not blamed

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** With a bound of 20 it paid nothing and captured 959.81.
- **Cause:** A Prepare that crossed an unasked Fulfill got two answers: that Fulfill, and the F00 for a replay. The F00 ended the next bundle under the same id, which the next hop went on to fulfil.
- **Fix:** The F00 for a replay ends no bundle, so the later one waits for its own answer. It is known by its message, which is the same in every release.
- **Not chosen:** To bar every fulfilled id, since nothing says when no F00 can follow. To doubt every F00, since anyone can draw the other kinds from an honest node, and would fill an honest peer's bound.
- **Test:** The script, and `packets::a_next_hops_refusal_of_a_replay_does_not_end_a_later_bundle_with_the_same_id`.
- **Cost:** A replay that only the next hop remembers gets R00 at its expiry, not F00 at once, and is in doubt until it is judged.
