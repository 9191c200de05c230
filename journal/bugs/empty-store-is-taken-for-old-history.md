# An empty store replaced the one with old history

- **Found by:** Independent testing of retention.
- **Showed as:** A mistyped, empty store is taken in place of the only one with old history, and `backup set` then refuses the right one, so all old payments get 503.
- **Cause:** `backup set` checked nothing if the config named no store, and a reload checked nothing at all.
- **Fix:** `set` goes by the journal, and a reload keeps a store that old history is read from. A restart with another store makes the rows again from the archive.
- **Test:** `tests/bugs/stores/empty-store-is-refused-for-old-history.py` must hold. `empty-store-is-taken-for-old-history.py` beside it shows what is still open.
- **Cost:** Such a restart is not refused, so what 7ee4699c dropped gets 503 until its objects are copied over.
- **Still open:** The empty store is refused, but so is the right one if no point names the latest edition yet. `check_copy` should look for that edition itself.
