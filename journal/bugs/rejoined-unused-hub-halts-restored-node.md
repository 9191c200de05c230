# A restored node halted when it joined again a hub that it had never used

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** "These books are old", at every start, after a restore with `accept_loss` and a new `join`.
- **Cause:** Since the fix of [two-old-copies-with-no-witness](two-old-copies-with-no-witness.md) such a hub counts batches too. The join was lost with the books, so the run that accepted the loss never met that hub.
- **Fix:** The history keeps that a loss was accepted. A hub to which these books have sent no batch then gives its number, and the node logs the gap.
- **Test:** `journal/rejoined-unused-hub-halts-restored-node`.
- **Cost:** After an accepted loss, a hub that the books know nothing of is no witness to a later one.
