# One returned payout stopped all later deposits

- **Found by:** Independent testing of retention.
- **Showed as:** After a store with old history is lost, one old withdrawal of 30 that comes back stops every later deposit from that hub for good: a new one of 500 for another customer is never credited.
- **Cause:** A page of the hub's statement waited until every payout that it named could be read, which a lost one never could.
- **Fix:** Lost rows are made again from the archive. A return whose payout the store fails to give becomes a review of `_node`, and the statement is read on.
- **Test:** `tests/bugs/stores/old-returned-payout-stops-deposits.py`.
- **Cost:** The operator credits such a return by hand, even if the store was only down.
