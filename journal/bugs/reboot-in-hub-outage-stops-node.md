# A node that reboots with its mirrors while its hubs are down serves no customer

**How it ended:** Open. It is [a wait](../voters.md), which says that a hub or `tallow vouch` ends it.

- **Found by:** Independent testing of a record against the promises.
- **Shows as:** With both mirrors on its own machine, as `init` lays them out, the API answers 503 until a hub is back. The second release paid.
- **Cause:** It is what the fix of [snapshot-pays-again](snapshot-pays-again.md) costs. After such a start only a hub can say that the books are not old.
- **Why it stayed:** A reboot and a machine that was put back to a snapshot leave the same three disks and no memory, so no rule at the node can serve after one and wait after the other.
  Serving would pay an order again whose key the snapshot has lost. Peers are no witnesses either: they hear nothing of credits, or of payments between the node's own accounts. Waiting is the lesser harm.
- **Way round:** The operator knows which it was, and [can say so](vouched-books-wait-for-no-hub.md). The node then does all that the second release did.
- **The two histories:** The hub goes down, and the machine stops. In one it starts again. In the other its disks are copied, it is vouched for and confirms a payment between two accounts, and the copies are put back. Every disk and peer is the same, any mark of a clean stop included. To serve in the first is to show a wrong balance in the second.
- **Test:** `journal/reboot-in-hub-outage-stops-node --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
