# One flipped bit on one mirror lost a confirmed payment at a takeover

- **Found by:** independent testing of the journal. The same loss from a mirror that was put back was admitted.
- **Showed as:** a payment that was 404 after a power cut, with no error anywhere.
- **Cause:** with one mirror down, a commit is on the primary and the other mirror. That mirror took damage to its last block for a torn write, and still passed as sound.
- **Fix:** a mirror that has restarted is no witness, and the standby waits for the last primary.
- **Test:** `witnesses::a_standby_waits_for_the_last_primary_when_a_mirror_may_have_lost_its_commits` in `crates/journal/tests/recovery`.
- **Cost:** see [copies](../copies.md).
