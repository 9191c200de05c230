# A short hub account is split unfairly

**Open.**

- **Found by:** Independent testing under overload. The simulator shows it as [loans-skew-short-accounts](loans-skew-short-accounts.md).
- **Showed as:** Jain's index is 0.84 to 0.92 on real processes, and down to 0.36 in the simulator, against 0.95.
- **Cause:** Loans in a draining account are never repaid. Payouts strip lanes, and others then get new money first. And one turn can be many times a lane's whole share.
- **Fix:** In part. [Exact shares](../exact-shares.md#the-form-that-was-kept) reach 0.95 on three of the script's five seeds. On 203, five lanes of one account got about 36 USD against shares of 6 to 13. On 204, one lane got 8 against 0.46. Neither was traced.
- **Test:** `load/short-account-splits-unfairly`, which is expected to fail.
- **Cost:** A light lane waits as long as its share takes, and a short account orders more and smaller top-ups.
