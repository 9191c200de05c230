# After `accept_loss`, the retry of a payout that the hub had paid waited for funds

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A node had 100, of which the lost books paid out 60. The retry stayed `pending` for `funds`, and held up its customer's next payout.
- **Cause:** Its line had been read and forgotten, so only the hub's answer could end it, and the node orders only what its balance covers.
- **Fix:** That of [the payout that had come back](lost-returned-payout-is-paid-on-retry.md).
- **Test:** `settlement/lost-payout-retry-waits-for-funds`, and `p7_a_payout_of_the_lost_books_ends_as_it_did_whenever_it_is_asked_for_again`.
- **Cost:** None beyond that fix's.
