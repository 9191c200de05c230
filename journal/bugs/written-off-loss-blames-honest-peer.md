# A loss that had been written off was blamed on an honest peer at the next crash

- **Found by:** independent testing of the fix to `crashes-add-up-past-the-bound`, which made it.
- **Showed as:** After a kill with nothing in flight, an honest peer's lane showed a loss of 250.
- **Cause:** All of a lane's loss that had never been judged counted as new.
- **Fix:** What was written off counts as judged.
- **Test:** The script.
- **Cost:** Older loss that was not written off, as after an upgrade, is still blamed once on the next doubts.
