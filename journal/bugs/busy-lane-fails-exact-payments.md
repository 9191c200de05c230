# Exact payments at their own quote failed at once when the lane was only busy

- **Found by:** Independent testing of the fixes to sending and prices.
- **Showed as:** Of 12 in the mode `auto`, 6 to 11 ended with F04.
- **Cause:** When one bundle did not fit, half was planned. The limit left no room for the rounding of pieces, and that answer was final.
- **Fix:** If pieces can never do and one bundle is only held up, the payment waits for that.
- **Test:** `tests/bugs/payments/busy-lane-fails-exact-payments.py`.
- **Cost:** None.
