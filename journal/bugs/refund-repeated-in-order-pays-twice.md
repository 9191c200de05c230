# A refund arrived twice when its two commands were repeated after a restore

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** The payer had 200 for a refund of 100.
- **Cause:** `next_try` took a try that had arrived at another address for an ordinary failure.
- **Fix:** A try that has arrived as another order ends its series, and leaves its key to a different order for the same node. That order is checked as a new one, approvals included. Only ending the series would have left the account uncharged.
- **Test:** `tests/bugs/restores/refund-repeated-in-order-pays-twice.py`.
- **Cost:** A receiver that says so falsely gets no further try.
