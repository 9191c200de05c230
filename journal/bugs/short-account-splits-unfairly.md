# A short hub account is split unfairly

**Open.** Its script has stopped showing it, but the simulator does.

- **Found by:** Independent testing under overload. The simulator shows it as [loans-skew-short-accounts](loans-skew-short-accounts.md).
- **Showed as:** Jain's index was 0.84 to 0.92 on real processes, and down to 0.36 in the simulator, against 0.95.
- **Cause:** Loans in a draining account were never repaid. Payouts stripped lanes, and others then got new money first. And one turn could be many times a lane's whole share.
- **Fix:** In part. [Exact shares](../exact-shares.md#the-form-that-was-kept) gave 0.867 and 0.533 on two of the script's five seeds. With [four leaks](../exact-shares.md#four-leaks) closed, the five gave 0.994, 0.973, 0.989, 0.995 and 0.960, and 0.972 to 0.989 in a second run. The two earlier misses were not traced on real processes, and the simulator gave 0.992 and 0.975 on their seeds.
- **Left:** On [twenty fresh seeds](../exact-shares.md#twenty-fresh-seeds) of each network, 2 of 40 simulated runs miss: 0.903 and 0.944. A refused bundle may borrow whatever its lane's share, up to ten times it in one trace, since its payment could otherwise fail though the money covers it. And [savings are paid out of step](../exact-shares.md#savings-paid-out-of-step): at 990fa8e7 one lane was paid in a shortage's last batch while four others still saved, which scored 7.8 times its share and an index of 0.867.
- **Tried:** Three rules for the lenders were kept, and cut those misses from five. Ending a thin relay's loans was built too, and stalled it. Paying all savings when the first fall due gave 0.980 on that run, but had too few trials to be kept.
- **Test:** `load/short-account-splits-unfairly`. It is still expected to fail, since those causes remain and its runs differ. So is `scale/loans-skew-short-accounts --core`, which shows the savings. Any change to the bytes that nodes send can move that run.
- **Cost:** A light lane waits as long as its share takes, and a short account orders more and smaller top-ups.
