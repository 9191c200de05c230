# An old last node refused an upgraded payer's reimbursement

- **Found by:** independent testing of the fixes to deliveries.
- **Showed as:** The payment was complete, the receiver had 50, and the connector nothing.
- **Cause:** The [fix for a thieving relay](relay-keeps-reimbursement.md) sealed the preimage, which 4724764 cannot open. The payer took its F05 as final.
- **Fix:** A node's signed announcement says that it keeps records. One that does not is sent the preimage, as it expects, [on the operator's word](old-announcement-bares-reimbursement.md). It would pay a repeat too, so after a lost answer
  the payment waits for the operator. A sealed reimbursement ends only with a Fulfill, or a refusal that the last node proves.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
- **Cost:** One byte in each announcement. A relay can keep a reimbursement that is sent in the clear, as it could before.
- **Not taken:** Falling back after an F05. Any relay could ask for the preimage that way.
