# A restart forgot what had moved for a warning

- **Found by:** Independent testing of the desk and the treasury.
- **Showed as:** A warning for 600 stood after two deposits of 300.
- **Cause:** The warning was journalled, and its progress was not.
- **Fix:** Both are.
- **Test:** `flights/restart-forgets-what-treasury-moved`.
- **Cost:** One more record for each part.
