# After `accept_loss`, a deposit could still be both credited and sent back

- **Found by:** Review of the manual's caveats.
- **Showed as:** The lost books had returned a held deposit of 600. The old books released it, its customer withdrew it, and the node was 600 short. Another was credited until its refund's line was read, and could be spent by then.
- **Cause:** The statement was booked in order, and a refund comes after its deposit. Refunds of plain transfers were added up freely, so nothing showed which lines a sum was for.
- **Fix:** The lines that the lost books may have acted on are read ahead before any is booked, and one that went back is passed over. They are counted by the hub's statement, and no longer by comparing two clocks.
  A held deposit is not released until that is known. A sum of refunds leaves out none of its sender's transfers with one memo, or with any memo if its key begins with `+`. A refund that the lost books added to and paid ends as paid, where it came back to the node's own account. The reversal of credits is gone.
- **Test:** `settlement/lost-books-pay-a-deposit-twice`, and `funding/tests/lost_books.rs`.
- **Failed attempt:** To add up only transfers that follow each other. A sender who alternates a good memo and a bad one then got 80 refunds a second.
- **Cost:** Those lines are read twice, and their deposits are in memory meanwhile. A plain transfer with no room is held for review, as others are.
- **Left:** A sum that the second release added up across transfers that it credited is matched by memo and then by order, which may pick another of that sender's. Since the first release, neither nodes nor `tallow ledger` send plain transfers with a memo.
