# `deposit --lost` credited a partial receipt that the books had in full

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A shop had 100 of a payment that brought 50.
- **Cause:** ef2bc64b took every `short` receipt for one that was lost in part.
- **Fix:** That commit is undone, and [its bug](part-lost-receipt-cannot-be-credited.md) has another fix.
- **Test:** `restores/partial-receipt-is-credited-twice`.
