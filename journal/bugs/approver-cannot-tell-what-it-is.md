# Approver cannot tell what it is

- **Found by:** Independent testing of the console.
- **Showed as:** An approver is not shown the payer or memo of a release or return.
- **Cause:** The approval named only an id.
- **Fix:** It has the payer, payee and memo, which reach no history. Relays' keys and a swap's minimum read as before.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** Such a request that waits across the upgrade goes stale.
