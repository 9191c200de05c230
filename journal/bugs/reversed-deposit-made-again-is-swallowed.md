# A reversed deposit that was lost and made again went to the node

- **Found by:** independent testing of the latest fixes
- **Showed as:** After the node's and then the hub's `accept_loss`, the repeat said "credited". The customer had 0, and the node 600.
- **Cause:** A lost line with no review counted as still in the books, though [its reversal](accept-loss-credits-returned-deposit.md) had taken it out.
- **Fix:** A deposit that was reversed so is booked anew. Now that such a deposit [is never credited](lost-books-pay-a-deposit-twice.md), that takes no code.
- **Test:** `tests/bugs/settlement/reversed-deposit-made-again-is-swallowed.py`
- **Cost:** None.
