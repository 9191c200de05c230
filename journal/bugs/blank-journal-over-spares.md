# A start on an empty disk began a blank journal over the real one

- **Found by:** independent testing of the journal.
- **Showed as:** a balance of 0 in place of 1,000, and the healthy primary fenced.
- **Cause:** empty answers from the config's mirrors were taken for a first start, before the spares had been heard.
- **Fix:** a new journal waits for every listed mirror and spare, and a spare's epoch fences nothing. `init` also names a `first_start_file`, without which no journal is begun, and the first start deletes it.
- **Test:** `members::no_journal_is_begun_before_the_spares_have_answered` and the two after it, in `crates/journal/tests/recovery`.
- **Cost:** a first start waits for its spares, and needs that file beside its config. A config without the setting has only the first two rules, since nothing tells one that was never started from a backup.
