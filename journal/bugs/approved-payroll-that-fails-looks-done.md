# An approved payroll of which nothing arrived looked done

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** The console said only "approved by ann" of it, and of a refund that failed.
- **Cause:** The page followed only single payments and reviews' returns.
- **Fix:** It follows payrolls, refunds and payouts too, by the account's history. It looks again each minute at what has arrived, since that may come back, and says so if it cannot read an outcome.
- **Test:** "an approved payroll, refund or payout shows how it ended" in `tests/browser/approvals.test.js`.
- **Cost:** A search of the history for each such approval while the page is open. A large payroll is read less often.
