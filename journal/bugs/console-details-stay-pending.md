# A payment's details stayed `pending` in the console after it had ended

- **Found by:** Browser tests that failed now and then on a loaded machine.
- **Showed as:** The row said "complete", and the dialog over it "Paid so far 0.00".
- **Cause:** The dialog was drawn once.
- **Fix:** Each refresh of the history draws the open details again.
- **Test:** `customers.test.js`, "the details of a pending payment follow it to its end".
- **Cost:** None.
