# A node of 0873548 keeps a failed withdrawal

- **Found by:** Independent testing of hubs.
- **Showed as:** A withdrawal of 300 that a hub fails while its node is still on 0873548 stays `paid` after the upgrade, and the customer's 300 become the node's equity.
- **Cause:** That release books any deposit from outside as capital, and an upgraded node does not read its lines again.
- **Fix:** None yet. A hub cannot tell that release from 7ee4699c, so it cannot hold the failure back. The node would have to search its whole statement once, and could not know whether its operator had credited the customer by hand. Upgrade the nodes before the hub's operator fails a withdrawal.
- **Test:** `tests/bugs/hubs/old-node-keeps-failed-withdrawal.py`.
- **Cost:** None.
