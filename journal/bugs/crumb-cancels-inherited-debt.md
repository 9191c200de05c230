# A relay cancelled a debt from before an upgrade with one billionth

- **Found by:** Independent testing as a dishonest peer, as a lead.
- **Showed as:** The connector delivered 50 and got 0.000000001.
- **Cause:** A packet of which the old release kept no record took one reimbursement of any amount, from anyone.
- **Fix:** It takes one from each key that seals one, and one in the clear.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
- **Cost:** None. A relay can still get ahead of a payer that has not upgraded.
