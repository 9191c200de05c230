# One customer's refused cents stalled another's remittance

- **Found by:** Independent testing of sending and prices.
- **Showed as:** A payment of 1,500 never tried again, and was pending past its timeout.
- **Cause:** The line for retries was fair by value, though a retry costs the same whatever it is worth. Closings waited in it too.
- **Fix:** Accounts share it by what their retries cost, with no priority for young payments. A payment's first closing does not wait in it.
- **Test:** The script of the same name in `tests/bugs`.
- **Cost:** One closing for each payment is outside the retry budget.
