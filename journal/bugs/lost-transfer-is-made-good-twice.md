# A lost transfer with no memo could be made good twice, and nothing said so

- **Found by:** Independent testing of the fixes to hubs, by reading the code.
- **Showed as:** The hub's operator makes the transfer good, and its sender makes it again. The node has it twice, as its own money.
- **Cause:** Only transfers with a memo were known again, and the sum to make good was logged once and forgotten.
- **Fix:** Every movement is in [the trail](../hub-restores.md#the-money-on-lost-lines). A repeat counts against the sum, which is then listed the other way round.
- **Test:** `funding/tests/lost_lines.rs`.
- **Cost:** None beyond the trail.
