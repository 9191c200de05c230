# An old last node refused an upgraded payer's reimbursement

- **Found by:** independent testing of the fixes to deliveries.
- **Showed as:** The payment was complete, the receiver had 50, and the connector nothing.
- **Cause:** The [fix for a thieving relay](relay-keeps-reimbursement.md) sealed the preimage, which 4724764 cannot open. The payer took its F05 as final.
- **Fix:** A node's signed announcement says that it keeps records. One that does not is sent the preimage, as it expects, [on the operator's word](old-announcement-bares-reimbursement.md). It would pay a repeat too, so after a lost answer
  the payment waits for the operator. A sealed reimbursement ends only with a Fulfill, or a refusal that the last node proves.
- **Test:** `connectors/old-last-node-refuses-reimbursement`, `outside::doubt::a_relay_cannot_make_a_sender_stop_offering_a_reimbursement`.
- **Cost:** One byte in each announcement. A relay can keep a reimbursement that is sent in the clear, as it could before.
- **Not taken:** Falling back after an F05. Any relay could ask for the preimage that way.
