# An old direct peer's outage voids a reimbursement

- **Found by:** Independent testing of the fix of [old-peers-connector-waits-for-operator](old-peers-connector-waits-for-operator.md).
- **Showed as:** The peer, of the second release, is away for over 15 s just as the offer leaves. The payment stays `abandoned`, and a charge ends it with the connector unpaid. The payer's node keeps the money, as `recovered`.
- **Cause:** That release would pay a second offer too, and leaves no record by which its successor could refuse one. So only one is sent.
- **Why it stays:** Asking again by the bundle's id proves nothing, since that release forgets a Fulfill after 20 s. Waiting for a charge would hold up every such reimbursement, and the charge's one offer can be lost in the same way.
- **Tried:** Offering again once the peer has been back for 7 s and has captured no more than it is owed. The script then held. But a peer that had taken the first offer, and was cut off from its hub, could not capture it:
  its connector got 100 for a packet of 50, at the cost of the payer's node. That is worse, so it was dropped.
- **Not built:** Only a release proves that a peer has not earned something. To ask for one that leaves less credit than the offer would stop the lane's other traffic meanwhile.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
