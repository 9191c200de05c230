# With three mirrors, a takeover took 10 s if the first was lost with the primary

- **Found by:** independent testing of the journal.
- **Showed as:** 10.5 s in place of 1.3 s.
- **Cause:** the log was asked of a mirror on the strength of an old report, with no timeout.
- **Fix:** a mirror that has noticed the primary's loss is asked first, and a silent one is given up after 300 ms if the others suffice.
- **Test:** `standbys::a_takeover_does_not_wait_for_whichever_of_three_mirrors_is_lost_with_the_primary` in `crates/journal/tests/recovery`.
- **Cost:** none.
