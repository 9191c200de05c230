# Approver cannot tell what it is

- **Found by:** Independent testing of the console.
- **Showed as:** An approver is not shown the payer or memo of a release or return.
- **Cause:** The approval named only an id.
- **Fix:** It has the payer, payee and memo, which reach no history. The console adds a peer's name to its id, and a currency to a minimum. The node's words for those are unchanged, since new ones would make every waiting payment stale at the upgrade.
- **Test:** `tests/browser/outcomes.test.js`, `tests/browser/staff.test.js`.
- **Cost:** Such a request that waits across the upgrade goes stale.
