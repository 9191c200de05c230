# A process that often restarted never checked the end of its archive

- **Found by:** independent testing of the journal, by reading.
- **Showed as:** damage in a mirror's archive that twenty runs left as it was.
- **Cause:** every run began its pass at the first byte, and a pass may take a day.
- **Fix:** a run's first pass begins at a random piece, and wraps around.
- **Test:** `damage::a_process_that_restarts_before_any_pass_ends_scrubs_all_of_its_archive` in `crates/journal/tests/recovery`.
- **Cost:** none. Short runs cover the archive by chance and not in turn, which needs nothing stored.
- **Left as it is:** a standby does not scrub. Its archive is not one of the copies that a commit counts on, nothing is copied from it unverified, and it scrubs once it has taken over.
