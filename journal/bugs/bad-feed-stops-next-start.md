# A bad `[feed]` passed a reload, and stopped the next start

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** With `every_ms = 5`, the next start exited, and named no line.
- **Cause:** The feed was checked only when it was first polled.
- **Fix:** It is checked with the rest of the config, so a reload refuses the file at once.
- **Test:** `a_feed_that_cannot_work_is_a_fault_of_its_line` in the server's tests.
- **Cost:** None.
