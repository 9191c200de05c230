# A swap that its own sender converted could not cross 12 hops

- **Found by:** Independent testing of sending and prices.
- **Showed as:** R02 on every try.
- **Cause:** A conversion left 6 s, which is exactly twelve margins, and the last hop needs more than one. The assertion was off by one.
- **Fix:** It leaves 6.5 s.
- **Test:** The script of the same name in `tests/bugs`, and the assertion.
- **Cost:** A bundle that converts is a free option for half a second longer.
