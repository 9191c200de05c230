# One group that was lost in every copy ended the scrub

- **Found by:** independent testing of suspected bugs.
- **Showed as:** later damage that was never repaired.
- **Cause:** a pass ended there, and every pass begins at the start.
- **Fix:** the scrub looks for the next group that opens, and a lost group holds up no other repair.
- **Test:** `damage::the_scrub_goes_on_past_a_group_that_is_lost_in_every_copy` in `crates/journal/tests/recovery`.
- **Cost:** none. The refill of an empty mirror still stops at such a group.
