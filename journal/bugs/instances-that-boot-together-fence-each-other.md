# Instances that booted together fenced each other

- **Found by:** The journal's own test, when one more frame drew its dice anew.
- **Showed as:** After a takeover had been cut short, both instances started at once. Both claimed the journal, and one had to start again.
- **Cause:** Neither was the last primary, and both left that one the same second.
- **Fix:** They take turns by their numbers.
- **Wrong at first:** The test was made to start the fenced instance again, which a second reader found weaker. The next guess, that the test's calendar stands still, changed nothing.
- **Test:** `a_mirror_that_is_emptied_at_any_step_of_a_takeover_needs_no_operator`.
- **Cost:** A standby that has just started waits 0.2 s longer for each lower number.
