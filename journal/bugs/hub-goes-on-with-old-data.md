# A hub that went back takes orders while every node that could prove it is down

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** The hub waits for its nodes for up to 34 s, and then goes on. A node that deals with it is shut out of the latest data until the hub starts with `accept_loss`, which gives up those orders.
- **Cause:** Only a node's mark shows that the data is old.
- **Why it stays:** To [wait for every node](../hub-restores.md#not-built) would let one that has left for good stop the hub at each power cut.
- **Test:** None. It was found by reading, and has not been shown on real processes.
