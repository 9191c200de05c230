# The rest of a partial refund was refused for good if it was under the fixed fee

- **Found by:** Independent testing of the API.
- **Showed as:** With 1.09 left and a fixed fee of 2, each run got 400. A larger rest paid that fee twice.
- **Cause:** Each try is a payment of its own, and was charged in full.
- **Fix:** A try that finishes an earlier one pays only the share.
- **Test:** `tests/bugs/business/refund-rest-under-fee-never-ends.py`.
- **Cost:** None.
