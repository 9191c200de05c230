# Refunds behind a waiting withdrawal stopped all deposits

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** After 1,000 refunds, no deposit was credited.
- **Cause:** Refunds and withdrawals were one queue.
- **Fix:** They are two.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** None.
