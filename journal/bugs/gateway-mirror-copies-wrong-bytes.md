# With a gateway, a sound mirror copied the wrong bytes into its archive

- **Found by:** independent testing of suspected bugs.
- **Showed as:** a mirror that was caught up with 99% of its archive wrong, and later "no copy of the archive is sound".
- **Cause:** a mirror takes history from its own log, at a place counted from the process's base. After the fault in [gateway-checkpoint-start-spins](gateway-checkpoint-start-spins.md), a start adopted the older base while one mirror kept the newer.
- **Fix:** batches no longer overtake a base, and a mirror whose base is ahead is sent the bytes themselves.
- **Test:** `gateways::a_mirror_that_is_a_checkpoint_ahead_of_the_adopted_log_gets_the_right_history` in `crates/journal/tests/recovery`.
- **Cost:** none.
