# The changelog miscounted the new columns of two commands

- **Found by:** Independent testing of the guides.
- **Showed as:** `review list` had gained two columns, and `token list` none.
- **Cause:** The row was written from memory.
- **Fix:** It names the commands, and says what changed in `token list`.
- **Test:** `operations/changelog-miscounts-columns`.
- **Cost:** None.
