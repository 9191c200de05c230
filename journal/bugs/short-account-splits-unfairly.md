# A short hub account is split unfairly

**Open,** though its script has stopped showing it.

- **Found by:** Independent testing under overload. The simulator shows it as [loans-skew-short-accounts](loans-skew-short-accounts.md).
- **Showed as:** Jain's index was 0.84 to 0.92 on real processes, and down to 0.36 in the simulator, against 0.95.
- **Cause:** Loans in a draining account were never repaid. Payouts stripped lanes, and others then got new money first. And one turn could be many times a lane's whole share.
- **Fix:** In part. [Exact shares](../exact-shares.md#the-form-that-was-kept) gave 0.867 and 0.533 on two of the script's five seeds. With [four leaks](../exact-shares.md#four-leaks) closed, the five gave 0.994, 0.973, 0.989, 0.995 and 0.960, and 0.972 to 0.989 in a second run. The two earlier misses were not traced on real processes, and the simulator gave 0.992 and 0.975 on their seeds.
- **Left:** Where other lanes leave their credit unused, a refused bundle borrows whatever its lane's share, since its payment would otherwise fail though the money covers it. Traces show up to three times the share. In an account of few lanes, an advance has given twice the share.
- **Test:** `load/short-account-splits-unfairly`. It is still expected to fail, since those causes remain and its runs differ.
- **Cost:** A light lane waits as long as its share takes, and a short account orders more and smaller top-ups.
