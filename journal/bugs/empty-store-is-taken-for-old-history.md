# An empty store replaced the one with old history

- **Found by:** Independent testing of retention.
- **Showed as:** A mistyped, empty store is taken in place of the only one with old history, and `backup set` then refuses the right one, so all old payments get 503.
- **Cause:** `backup set` checked nothing if the config named no store, and a reload checked nothing at all.
- **Fix:** `set` goes by the journal, and a reload keeps a store that old history is read from. A restart with another store makes the rows again from the archive.
- **Test:** `tests/bugs/stores/empty-store-is-refused-for-old-history.py`, and `empty-store-is-taken-for-old-history.py` beside it.
- **Cost:** Such a restart is not refused, so what 7ee4699c dropped gets 503 until its objects are copied over.
- **Second fix:** The right store was at first refused too, if no point named the latest edition yet. `check_copy` now looks for that edition itself.
