# A lost empty batch was never sent again

- **Found by:** Independent testing of hubs.
- **Showed as:** A hub that crashes just after a node's credit of 500 never hears of it, though it is back and connected for 10 s, so the node later serves old books with 100 for 600.
- **Cause:** A node counted its history as told when it made the batch.
- **Fix:** It sends another whenever a subscription shows a lower number than its own, or a batch is refused.
- **Test:** `tests/bugs/hubs/lost-mark-is-never-sent-again.py`.
- **Cost:** None.
