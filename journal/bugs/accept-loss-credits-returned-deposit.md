# After `accept_loss`, a deposit that had gone back was credited too

- **Found by:** Independent testing of recent fixes.
- **Showed as:** An account was closed after the snapshot, and its deposit of 600 was returned. The old books credited the 600, with nothing behind it.
- **Cause:** The statement's line for the refund was matched only with a held review, and otherwise taken for the node's own money.
- **Fix:** A deposit from before the accepted start is noted under the key that its refund would have. That line then reverses the credit.
- **Test:** `settlement/accept-loss-credits-returned-deposit`.
- **Cost:** One more row for each deposit that is read again.
- **Since replaced:** The credit could be spent before that line was read, so the node now [reads ahead](lost-books-pay-a-deposit-twice.md) and makes none.
