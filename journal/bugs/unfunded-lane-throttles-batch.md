# A direct lane with no credit slowed a batch to 50 payments a second

- **Found by:** Independent testing of floods and limits.
- **Showed as:** The last 140 of 2,000 ended `busy` after 30 s.
- **Cause:** Payments waited in the line of the cheapest lane, whose front tried other routes only every 20 ms.
- **Fix:** When the front leaves by another lane, the next tries at once.
- **Test:** The script of the same name in `tests/bugs`.
- **Cost:** None.
