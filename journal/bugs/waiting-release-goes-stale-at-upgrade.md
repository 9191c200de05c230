# A waiting release went stale at the upgrade

- **Found by:** Independent testing of the fixes to remittances.
- **Showed as:** `approve` exited with 3 if its payment had a memo.
- **Cause:** The approver is now shown a review's payer, payee and memo, and these were compared with the none that 7ee4699c had stored.
- **Fix:** Personal details are compared only if some were shown.
- **Test:** `remittances/waiting-release-goes-stale-at-upgrade`.
- **Cost:** None.
