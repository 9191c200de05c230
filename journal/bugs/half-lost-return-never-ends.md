# A return that its sender's restore lost in part never ended

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** Half of a return of 1,900 came in the lost window. The other half could never meet the minimum, and `--accept 0` left the customer 950 short.
- **Cause:** Only the sender's books counted what had come back.
- **Fix:** Each Fulfill of a piece carries the sender's sealed voucher for the sum so far. The receiver keeps the latest, and shows it with each bundle and each question for the minimum. Restored books take what they lack from the equity. The receiver's own word would not do: it could name any sum.
- **Test:** `tests/bugs/restores/half-lost-return-never-ends.py`.
- **Cost:** A frame in each packet of a return, and a row for a try that brings only a part.
- **Limits:** Both nodes must be newer than 7ee4699c. A voucher no longer counts after `--accept` has ended the return, since the operator may have credited the rest.
