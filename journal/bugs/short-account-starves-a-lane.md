# A lane of a short hub account waits far over 3 s

**Open.**

- **Found by:** Independent testing under overload.
- **Showed as:** Waits of 13 to 16 s for a large packet's credit on real processes, and up to 30 s in the simulator.
- **Cause:** Some shares are too small to buy a packet in 3 s, which no fair split can mend. But a lane that lent nothing also gets nothing while lenders are repaid, and other lanes' advances can take its share for seconds.
- **Fix:** None. [Exact shares with advances](../exact-shares.md#the-form-that-was-kept) leave no unfair wait over 3 s with one node short, but up to 29 s with eight. Freer advances cost the index. Closing [four leaks](../exact-shares.md#four-leaks) cut the wait in `scale/shared-capital-looks-unfair` from 4.6 to 2.6 s, and left those with eight short at 13 to 29 s.
- **Tried:** Two more rules were built, and run on seed 802. With no lending for advances by lanes that ask, 13 lanes waited unfairly for over 3 s, against 14. With no advance while any lender is unserved, the heaviest lane waited 14 s, against 2.6, and the index fell to 0.874. Neither was kept.
- **Measured:** On [twenty fresh seeds](../exact-shares.md#twenty-fresh-seeds) of each network, every run had an unfair wait over 3 s: the longest was 4 to 24 s with default limits, and 23 to 29 s with operators'. Three rules that were built for the index left it at 8 to 29 s. No rule was built for the waits themselves in that trial.
- **Why it stays:** On seed 806 the three longest waiters had 1.02 times their shares of new money, which was under one packet in the whole shortage. Their waits count as unfair by their shares of repayments. Paying them those is new money, which scores every unpaid lender as zero. That was argued, not built.
- **Test:** `load/short-account-starves-a-lane`, and the `--wait` forms of `scale/eight-short-nodes-starve-a-lane` and `scale/shared-capital-looks-unfair`. The first demands a flat 3 s, which some shares cannot buy, and the others judge each lane by its share. All are expected to fail, though the last one now meets its demand.
- **Cost:** With exact shares, the longest wait on real processes was 26 to 29 s, on other seeds and a full machine.
