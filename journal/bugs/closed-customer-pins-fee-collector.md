# A fee collector could not be closed once one of its payers had left

- **Found by:** Independent testing of the fix for closed-account-collects-fees, which caused it.
- **Showed as:** Closing it said to remove that fee, and removing the fee said "there is no account".
- **Cause:** A closed account keeps its fee in case it is reopened, and one with no books could not be changed.
- **Fix:** Its fee can be removed.
- **Test:** `tests/bugs/business/closed-customer-pins-fee-collector.py`.
- **Cost:** None.
