# After `accept_loss`, a deposit that had been spent was sent back too

- **Found by:** independent checking of a record against the promises
- **Showed as:** A deposit of 600 was credited and paid out. The node went back to before the account was opened, and refunded the 600 from other customers' money.
- **Cause:** The statement was decided again from the old settings, though the lost books had decided it.
- **Fix:** A deposit from before the accepted start that has no room is held for review. If the statement then shows that the lost books had refunded it, the review ends as returned.
- **Test:** `tests/bugs/settlement/accept-loss-sends-credited-deposit-back.py`
- **Cost:** The operator decides each such deposit, also a misaddressed one that came while the node was down.
- **Later:** Plain transfers with a memo [are held too](lost-books-pay-a-deposit-twice.md).
