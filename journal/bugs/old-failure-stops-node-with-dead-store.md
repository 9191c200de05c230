# An old failed withdrawal stopped a node whose store was down

- **Found by:** Reading the search for old failures, while fixing [its refund](upgrade-repays-refunded-withdrawal.md).
- **Showed as:** An upgraded node exits with "cannot use the history", if 7ee4699c had moved a failed withdrawal's row to a store that is now down.
- **Cause:** The search borrowed the rule for new lines, which do not wait for a failed store, and then read the row anyway.
- **Fix:** The search waits for the row. Nothing else waits for the search.
- **Test:** `tests/bugs/hubs/old-failure-stops-node-with-dead-store.py`.
- **Cost:** If the row is lost for good, the search gets no further, and opens no review for that page or earlier ones.
