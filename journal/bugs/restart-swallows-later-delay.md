# A relay that has restarted passes on no extra time

- **Found by:** The search for siblings of [a broken link that swallowed a delay](broken-link-swallows-later-delay.md).
- **Showed as:** On a line of four, the first relay restarts and the receiver's commit is slow. The second relay loses the payment.
- **Cause:** A flight of the last run no longer knows the deadline that it first set, so it ignores `Delayed`. Its `Open` has the later deadline, which a marked flight ignores.
- **Fix:** None yet.
- **Tried:** Taking a later deadline in an `Open` or a mark for an offer of time. It ended the loss in a simulated line of four. It was taken out, because the witness accepts only time that an `Extended` gave, and has yet to be taught this as strictly.
- **Test:** `tests/bugs/flights/restart-swallows-later-delay.py`, which is expected to fail.
- **Cost:** None.
