# A refund that was written off arrived twice, once a try to another address had failed

- **Found by:** Independent testing of the API.
- **Showed as:** After a write-off and a failed `--to`, the shop's first request paid the payer another 60.
- **Cause:** The guard of written-off-refund-arrives-twice looked only at the latest try.
- **Fix:** It looks at every try that was written off, and the shortcut through the tries stops at the first of them.
- **Test:** `tests/bugs/business/failed-redirect-refunds-twice.py`.
- **Cost:** After a write-off, each request reads all later tries.
