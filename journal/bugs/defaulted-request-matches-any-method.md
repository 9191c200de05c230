# A request with no method was taken for the repeat of one that had named another

- **Found by:** Independent testing of the fix for repeat-after-new-home-method, which caused it.
- **Showed as:** A credit of 5 in the home method, USD, got 200 and credited nothing, because its key had been used for 5 EUR.
- **Cause:** A request that named no method was given the method of its key's first use, whatever that was.
- **Fix:** It gets that method only if it was once the account's home method. The history keeps each former one.
- **Test:** `tests/bugs/payments/defaulted-request-matches-any-method.py`.
- **Cost:** One row when an account's home method changes. A change that an earlier release made left no row, so a repeat across it gets 409, as it did then.
