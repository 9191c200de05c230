# Screened receipt is signed with arrival time

- **Found by:** Independent testing of remittances.
- **Showed as:** A screened remittance's signed `credited` receipt is dated at its arrival, 3.5 s before it was released.
- **Cause:** A review kept no time of its decision.
- **Fix:** It keeps one, which is signed.
- **Test:** `tests/bugs/remittances/screened-receipt-is-signed-with-arrival-time.py`.
- **Cost:** None.
