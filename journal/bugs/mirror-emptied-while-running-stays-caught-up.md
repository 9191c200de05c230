# A mirror whose files were deleted went on confirming writes

- **Found by:** Independent testing of the journal.
- **Showed as:** It showed as caught up with no log on its disk. The loss of one more machine then left one copy.
- **Cause:** The log stays open, and a write to a file without a name succeeds.
- **Fix:** A write to the log fails unless its name still leads to the open file. That holds for a data folder too.
- **Test:** `operations/mirror-emptied-while-running-stays-caught-up`.
- **Cost:** Two `stat` calls for each write to the log.
