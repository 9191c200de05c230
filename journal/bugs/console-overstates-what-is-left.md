# The console overstated what was left of a bill

- **Found by:** independent testing of the clients
- **Showed as:** 59.67 of an exact 100 had arrived, and it said that 340.33 was left to pay.
- **Cause:** It counted from the order's `amount`, which for an exact sum is only the limit.
- **Fix:** It counts from the exact sum, in the receiver's asset.
- **Test:** `tests/browser/paying.test.js`, "what is left of an exact payment is what has not arrived"
- **Cost:** None.
