# A pasted URL with a fragment was refused for its signature

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** 401 for an invoice's URL that ended in `#pay`. A 404 was blamed on the memo.
- **Cause:** The fragment was signed, but is never sent. The memo was checked before the URL was known to lead anywhere.
- **Fix:** The fragment is dropped, and the memo is checked last.
- **Test:** `tests/interop/open-payments.test.js`.
- **Cost:** None.
