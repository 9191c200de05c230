# A returned deposit was called credited

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore, the repeat of a deposit of 300 that screening had sent back exits with 0 and "the node has credited amina", who has 0.
- **Cause:** The node reported before it knew which refunds it owed again, and not afterwards.
- **Fix:** It reports nothing as read while it counts a loss, and reports again at the end.
- **Test:** `tests/bugs/hubs/returned-deposit-is-called-credited.py`.
- **Cost:** None.
