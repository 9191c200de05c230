# A packet that the receiver confirmed ended as `sent 50, delivered 0`

- **Found by:** Independent testing of the fix for [old-announcement-bares-reimbursement](old-announcement-bares-reimbursement.md).
- **Showed as:** The last node was of the second release. The operator's charge paid the connector, but the payment ended `abandoned` with nothing delivered.
- **Cause:** One value stood both for "the amount is unknown" and for "the operator has spoken", so the charge overwrote the amount.
- **Fix:** The operator's word is journalled apart, in `insisted_from`. A charge that ends the offers also counts what the receiver has confirmed.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
- **Cost:** One more field in the record of an outside payment.
