# After both mirrors were moved, the backed-up config started on old books

- **Found by:** independent testing of the operator's tools.
- **Showed as:** a balance without its last credit and payment, and no error.
- **Cause:** without standbys or spares the log did not name its mirrors, so the two that had left vouched for each other.
- **Fix:** every journal records its mirrors and changes them by two records, so a mirror that has left points onwards.
- **Test:** `members::a_config_from_before_both_mirrors_moved_finds_the_new_ones_or_waits` in `crates/journal/tests/recovery`.
- **Cost:** see [copies](../copies.md). Mirrors that left before the upgrade point nowhere.
