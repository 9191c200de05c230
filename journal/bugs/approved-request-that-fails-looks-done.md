# Approved request that fails looks done

- **Found by:** Independent testing of the console.
- **Showed as:** An approved payment or return that then fails looks like a success.
- **Cause:** The page showed only the approval.
- **Fix:** It reads the payment or review that the approval's words name.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** A read for each.
