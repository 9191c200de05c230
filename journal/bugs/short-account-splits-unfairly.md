# A short hub account is split unfairly

**Open.**

- **Found by:** Independent testing under overload. The simulator shows it as [loans-skew-short-accounts](loans-skew-short-accounts.md).
- **Showed as:** Jain's index is 0.84 to 0.92 on real processes, and down to 0.36 in the simulator, against 0.95.
- **Cause:** Loans in a draining account are never repaid. Payouts strip lanes, and others then get new money first. And one turn can be many times a lane's whole share.
- **Fix:** None yet. [Exact shares](../exact-shares.md) mend the index on most seeds, but starve a core lane.
- **Test:** `load/short-account-splits-unfairly`, which is expected to fail.
- **Cost:** None.
