# Short accounts with next to no income missed the promised fairness

- **Found by:** The simulator.
- **Showed as:** On 60 nodes, Jain's index was 0.63 to 0.86 with eight short, and as low as 0.61 with one, against 0.95. With [exact shares](../exact-shares.md#the-form-that-was-kept) two of nine fresh runs still missed it.
- **Cause:** With no income, credit moved between lanes by need, and the index holds it to their weights. [Four more causes](../exact-shares.md#four-leaks) let lanes past their exact shares.
- **Fix:** Exact shares, and a rule for each of the four. Twelve simulated runs give 0.962 to 0.997, and six of those seeds were fresh.
- **Left:** A refused bundle may still borrow past its lane's share. That is [an open bug](short-account-splits-unfairly.md).
- **Test:** `scale/loans-skew-short-accounts` gives 0.991, and its `--core` form 0.962. `scale/shared-capital-looks-unfair` demands the index again, and gives 0.994. Each of the four rules has a unit test that fails without it.
- **Cost:** A payment may wait 10 s for credit that another lane has stopped using. A wide lane is advanced one packet in 1.8 s. An account whose balance cannot fill its capital orders more and smaller top-ups. While a bundle borrows, an empty idle lane gets only its share.
