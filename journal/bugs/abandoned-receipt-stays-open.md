# A payment that was abandoned partway could never be refunded

- **Found by:** independent testing of the business features, and the independent record of requests under faults
- **Showed as:** Its receipt was never closed, so the refund said for ever that it was still arriving.
- **Cause:** A refund waited for the payer's closing, with no limit, and a payer may never send one.
- **Fix:** A receipt that is a minute old can be refunded. The refund pays what had arrived by its first try.
- **Test:** `tests/bugs/business/abandoned-receipt-stays-open.py`, `tests/bugs/payments/abandoned-receipt-never-closes.py`
- **Cost:** None.
- **Tried first:** Closing the receipt, as a review's decision does, would restart the total that an outside sender relies on.
