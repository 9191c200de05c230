# After a hub's handover, a member that restarted never found the hub again

- **Found by:** independent testing of the journal.
- **Showed as:** no deposit credited, and "closed by the other end" in the log for ever.
- **Cause:** the member knew only the first instance's address, and a standby closed a call without a word.
- **Fix:** a standby greets before it closes. The greeting names every instance, so the caller watches them all and dials the one that serves.
- **Test:** `a_caller_that_knows_only_a_standbys_address_finds_the_primary` in `crates/net/tests/connections.rs`.
- **Cost:** a caller of the previous release sees such a call come up and go down at once.
