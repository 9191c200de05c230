# A returned deposit that was repeated after a hub's accepted loss became the node's own

- **Found by:** Independent testing of the fixes to hubs.
- **Showed as:** The command said that the customer was credited. Nothing was, and nothing went back.
- **Cause:** Any review of that sum passed for the deposit's first booking, even one that had been returned.
- **Fix:** Only what the account still has or has held for it counts. Anything else is booked as new, under its line.
- **Test:** `tests/bugs/settlement/returned-deposit-repeated-after-accept-vanishes.py`.
- **Cost:** None.
