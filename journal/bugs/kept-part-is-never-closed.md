# No event closed a payment whose held part was returned

- **Found by:** independent testing of the fixes to refunds and repeats
- **Showed as:** The last `payment_received` said that more might come.
- **Cause:** The fix for [held-money-reported-received](held-money-reported-received.md) dropped the closing row's event too.
- **Fix:** A closing row raises the event, with what was credited.
- **Test:** `tests/bugs/business/kept-part-is-never-closed.py`
- **Cost:** None.
