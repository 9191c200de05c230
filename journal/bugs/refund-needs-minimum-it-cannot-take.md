# A refund across an unconfirmed price asked for a minimum that it could not take

- **Found by:** Independent testing of the API.
- **Showed as:** It failed with "State a minimum" at every try.
- **Cause:** A refund always went by slippage.
- **Fix:** That of [refund-retry-allows-a-tenth](refund-retry-allows-a-tenth.md): it takes `minimum`. Its advice is to ask again, and no longer to pay under a new key, which could send it twice.
- **Test:** `tests/bugs/business/refund-needs-minimum-it-cannot-take.py`.
- **Cost:** None.
