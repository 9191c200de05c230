# Short accounts with next to no income missed the promised fairness

- **Found by:** The simulator.
- **Showed as:** On 60 nodes, Jain's index was 0.63 to 0.86 with eight short, and as low as 0.61 with one, against 0.95. With [exact shares](../exact-shares.md#the-form-that-was-kept) two of nine fresh runs still missed it.
- **Cause:** With no income, credit moved between lanes by need, and the index holds it to their weights. [Four more causes](../exact-shares.md#four-leaks) let lanes past their exact shares.
- **Fix:** Exact shares, and a rule for each of the four. Twelve simulated runs give 0.962 to 0.997, and six of those seeds were fresh.
- **Left:** A refused bundle may still borrow past its lane's share, and one lane's savings may be paid before the others'. That is [an open bug](short-account-splits-unfairly.md).
- **Test:** `scale/loans-skew-short-accounts` gave 0.991 with this fix, and its `--core` form 0.962. That form gives 0.981 at 29c1ea05 and [0.867 at 990fa8e7](../exact-shares.md#savings-paid-out-of-step), and is expected to fail. `scale/shared-capital-looks-unfair` demands the index again, and gives 0.994. Each of the four rules has a unit test that fails without it.
- **Cost:** A payment may wait 10 s for credit that another lane has stopped using. A wide lane is advanced one packet in 1.8 s. An account whose balance cannot fill its capital orders more and smaller top-ups. While a bundle borrows, an empty idle lane gets only its share.
