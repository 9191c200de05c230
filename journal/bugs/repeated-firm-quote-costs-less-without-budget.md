# A firm quote that is repeated after a restore is charged its cost, if the budget has no room

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A lost firm quote of 20 was repeated while the restored budget had no room, and cost 19.90.
- **Cause:** `settle_price` charged a firm quote its amount only if it had a cover.
- **Fix:** It does so for every firm quote that completes.
- **Test:** `restores/repeated-firm-quote-costs-less-without-budget`.
- **Cost:** None.
- **Limits:** If the repeat comes back uncovered, the margin stays with the operator, as it does once a cover has lapsed.
