# `pay --file` ran for hours when no instance was left

- **Found by:** independent testing of operations
- **Showed as:** With a standby, a file went on at 32 rows in 15 s after both instances had died.
- **Cause:** Only a timeout counted as silence. A wait for a takeover ends in a refused connection, or in a standby's 503.
- **Fix:** Those count as silence too, and the remaining rows are reported as not tried.
- **Test:** `tests/bugs/operations/file-crawls-while-instances-are-down.py`
- **Cost:** None.
