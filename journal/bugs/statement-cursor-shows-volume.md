# A customer could count and time others' business from its own statement's cursor

- **Found by:** independent testing of the API and business features.
- **Showed as:** Halving `since` found the millisecond of each of another customer's payments.
- **Cause:** The cursor held the first row of any account in the period. It was veiled, but equal rows gave equal cursors.
- **Fix:** It holds the account's own last row before the period.
- **Test:** The script in `tests/bugs`.
- **Cost:** A statement's cursor from before the upgrade is refused.
