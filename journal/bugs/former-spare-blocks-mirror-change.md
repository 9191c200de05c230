# A node that once had a spare never again started with a replacement mirror

- **Found by:** independent testing of the operator's tools.
- **Showed as:** a start that dialled a mirror which the config no longer named.
- **Cause:** a recorded list always won over the config.
- **Fix:** without standbys, a mirror that the journal never had stands in for a silent one that the config has dropped.
- **Test:** `members::a_stopped_process_takes_a_new_mirror_for_a_lost_one_even_if_it_once_had_a_spare` in `crates/journal/tests/recovery`.
- **Cost:** such a start waits half a second for the dropped mirror.
