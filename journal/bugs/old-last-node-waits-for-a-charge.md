# A connector at an old node past a relay waits for the payer's operator

- **Found by:** Review of the manual's caveats.
- **Showed as:** The receiver has the packet, the connector has nothing, and the payment is `abandoned`. At a direct peer it goes by itself, [but only once](old-peers-outage-voids-reimbursement.md).
- **Cause:** A node of 4724764 takes only a reimbursement in the clear, which a relay could keep, and it would pay a repeat too.
- **Tried:** Sending it in the clear by itself, to a node whose announcement is old. [A relay kept 200 of 200](old-announcement-bares-reimbursement.md).
- **Why it seemed to have no fix:** The released node has two ways to credit a connector without giving it a packet. One is the offer in the clear, whose Fulfill any relay can make. The other is an ordinary payment,
  which is safe, but needs the account's name and the knowledge that it has not been paid. That node tells a sender neither.
- **Way round:** Upgrade nodes that have connectors first.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
