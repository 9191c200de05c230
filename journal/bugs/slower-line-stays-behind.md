# A link that had become slower carried nothing

- **Found by:** Independent testing of peers.
- **Showed as:** After the round trip rose from 0.1 s to 0.8 s, every payment failed for as long as the connection lasted.
- **Cause:** The usual round trip could rise only to 300 ms, so every Pong counted as late.
- **Fix:** It has no ceiling. It still rises by a sixteenth of the difference with each Pong, and falls at once.
- **Test:** `load/slower-line-stays-behind`, and `a_line_that_has_become_slower_is_taken_as_it_is_within_a_minute`.
- **Cost:** A peer that is always equally slow to read is taken to be far.
