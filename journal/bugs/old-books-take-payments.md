# A node on old books took payments while its hub was down

- **Found by:** Following a lead from [old-books-served-while-hub-is-down](old-books-served-while-hub-is-down.md).
- **Showed as:** A node that had gone back with its mirrors kept its API closed, but a payment to it was `complete`. The latest books, once they are put back, have no such receipt.
- **Cause:** Only the API waited for a hub. The receiver went on answering from books that might be old.
- **Fix:** Until a hub has answered, what ends at the node gets T00, closings too. Senders wait, as for a receiver that is down.
- **Test:** the script of this name, and `a_node_whose_books_may_be_old_takes_no_payment_until_a_hub_has_answered`.
- **Cost:** A node that reboots with its mirrors while all of its hubs are down receives nothing either.
- **Left as it is:** It still relays. That tells no customer anything of its books, and what it then forgets is drift on its lanes. To stop would cut off its neighbours for the whole outage.
