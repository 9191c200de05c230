# After `accept_loss`, the retry of a payout that had come back was `paid`, and nobody got the money

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** The lost books paid 60 to a missing account and got them back. The customer sent the same key again, was debited 60 and told `paid`. The 60 became the node's equity.
- **Cause:** Both lines were booked as the node's own money and forgotten. The hub answers a repeated key with its first answer.
- **Fix:** The node keeps a row for each doubted line that takes money out and has no payout, and notes its return there. A payout with that key and those terms ends at once as the row says, unless the hub has lost the line since.
- **Test:** `settlement/lost-returned-payout-is-paid-on-retry`, and the tests of payouts in `funding/tests/lost_books.rs`.
- **Cost:** A row for each such line, and one more look-up for each new payout.
