# After a peer and its relay restarted, one next hop shut that peer's lane

- **Found by:** Independent testing of the fixes to the bound.
- **Showed as:** 1,999.80 was in doubt on a lane whose bound is 1,500, and the honest peer could neither pay nor be paid.
- **Cause:** A question that rule 6 refused was staked all the same, so a next hop's share of the bound did not limit it.
- **Fix:** That of [`question-outlives-its-relay`](question-outlives-its-relay.md), which keeps questions to that share too.
- **Test:** The script, and `questions_about_new_bundles_…` in `blame`.
- **Cost:** None.
