# A node that waited for its hub took and sent payments on old books

- **Found by:** Independent checking of a record under faults, and a lead from [old-books-served-while-hub-is-down](old-books-served-while-hub-is-down.md).
- **Showed as:** A node that had gone back with its mirrors kept its API closed, but a payment of 150 to it was `complete`. Once the latest books were put back, the 150 were nowhere.
  It also went on with the old books' pending payments, which the latest may have cancelled or finished.
- **Cause:** Only the API waited for a hub.
- **Fix:** Until a hub has answered, what ends at the node gets T00, closings too. Its own payments repeat what was in flight, and send nothing new.
- **Test:** the script of this name, `journal/old-books-take-payments`, and `a_node_whose_books_may_be_old_only_relays_until_a_hub_has_answered`.
- **Cost:** A node that reboots with its mirrors while all of its hubs are down receives nothing either. With a hub up, its pending payments go on up to a second later.
- **Left as it is:** It still relays. That tells no customer anything of its books, and what it then forgets is drift on its lanes. To stop would cut off its neighbours for the whole outage.
