# Approvals past the oldest 100 were unreachable

- **Found by:** Independent testing of the console.
- **Showed as:** 124 requests waited, and the page had 100.
- **Cause:** It ignored `next`.
- **Fix:** It shares the hub's pager.
- **Test:** `tests/browser/staff.test.js`.
- **Cost:** None.
