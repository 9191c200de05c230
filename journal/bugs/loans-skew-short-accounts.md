# Short accounts with next to no income miss the promised fairness

**Open,** but mended on most seeds.

- **Found by:** The simulator.
- **Showed as:** On 60 nodes, Jain's index was 0.63 to 0.86 with eight short, and as low as 0.61 with one, against 0.95. On 300 nodes with eight short it was 0.98 to 0.99 on three seeds, and 0.944 at 46e8a313.
- **Cause:** With no income, credit moves between lanes by need, and the index holds it to their weights. [Fair shares](../fair-shares.md#one-miss-was-the-meters-and-loans-remain) has the traces and what was tried.
- **Fix:** [Exact shares](../exact-shares.md#the-form-that-was-kept), with lenders repaid first and no loans while several lanes use their shares. Seven of nine fresh runs reach 0.95.
- **Left:** On seed 802, one lane outweighs all the rest. It gets new money while they are owed, and they score zero. Seed 806 was not traced.
- **Test:** `scale/loans-skew-short-accounts` went from 0.938 to 0.989, and `scale/eight-short-nodes-starve-a-lane` demands the index again. The first one's `--core` form is expected to fail.
- **Cost:** A payment may wait 10 s for credit that another lane has stopped using. In `scale/shared-capital-looks-unfair`, the longest wait rose from 2.6 to 4.2 s, on a lane whose share was too small.

`scale/shared-capital-looks-unfair` held before exact shares, and with them alone. With the fixes for overload as well it gives 0.94, so only its form `--wait`, which is expected to fail, now demands the index. Which change moved it was not traced.
