# A connector at a direct peer of the last release waited for the payer's operator

- **Found by:** A second reading of [changed checks](../changed-checks-3.md).
- **Showed as:** After a lost answer the receiver had 50 and the connector nothing, until its node upgraded or the payer's operator charged the payment.
- **Cause:** [Every reimbursement was sealed](old-announcement-bares-reimbursement.md), since a relay could keep one in the clear, and 4724764 cannot open it. That applied to a direct peer too.
- **Fix:** Over a route of one lane it goes in the clear.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
- **Cost:** An old node would pay a repeat too, so if the answer to that offer is lost, the payment waits for the operator. Past a relay it still takes a charge.
