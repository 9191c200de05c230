# A backup from before a spare was added did not start the node

- **Found by:** independent testing of the operator's tools.
- **Showed as:** "waiting for the mirrors to answer", for a mirror that the spare had replaced.
- **Cause:** a lone mirror's log was read for its list only if the config had standbys or spares.
- **Fix:** a start always reads the furthest log that it can reach.
- **Test:** `members::a_config_from_before_a_spare_was_added_starts_after_that_has_stepped_in` in `crates/journal/tests/recovery`.
- **Cost:** a start may open its log once more.
