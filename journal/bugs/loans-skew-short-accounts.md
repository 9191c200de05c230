# Short accounts with next to no income miss the promised fairness

**Open.**

- **Shows as:** On 60 nodes, Jain's index is 0.63 to 0.86 with eight short, and as low as 0.61 with one, against 0.95. On 300 nodes with eight short it was 0.98 to 0.99 on three seeds, and 0.944 at 46e8a313.
- **Cause:** With no income, credit moves between lanes by need, and the index holds it to their weights. [Fair shares](../fair-shares.md#one-miss-was-the-meters-and-loans-remain) has the traces and what was tried.
- **Test:** `scale/loans-skew-short-accounts`, which is expected to fail.

Two more scripts began to fail after fixes that did not touch the split, but drew their seeds anew. At aac93412, `eight-short-nodes-starve-a-lane` gave an index of 0.90, and `shared-capital-looks-unfair` a wait of 4.8 s. At 15ec87d0 both held again, with 0.98 and 2.6 s. Only those two demands are expected to fail, as the forms `--index` and `--wait`. That the seeds are the only cause has not been shown.
