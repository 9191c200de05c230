# A mirror that was emptied during a takeover stopped every instance

- **Found by:** independent testing of admitted bugs.
- **Showed as:** "two copies of the journal are lost", and then two standbys until `accept_loss`.
- **Cause:** the standby claimed without a new look, and its bare promise disqualified the old primary's disk.
- **Fix:** one function judges the copies before the claim and after it, and the standby stands by again if it fails. The writer of the furthest log may start, and a start writes its own disk first.
- **Test:** `witnesses::a_mirror_that_is_emptied_at_any_step_of_a_takeover_needs_no_operator` in `crates/journal/tests/recovery`. The simulator no longer uses `accept_loss`, and seed 1082 is pinned.
- **Cost:** see [copies](../copies.md).
