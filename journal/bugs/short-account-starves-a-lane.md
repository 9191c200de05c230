# A lane of a short hub account waits far over 3 s

**Open.**

- **Found by:** Independent testing under overload.
- **Showed as:** Waits of 13 to 16 s for a large packet's credit on real processes, and up to 30 s in the simulator.
- **Cause:** Some shares are too small to buy a packet in 3 s, which no fair split can mend. But a lane that lent nothing also gets nothing while lenders are repaid, and other lanes' advances can take its share for seconds.
- **Fix:** None. [Exact shares with advances](../exact-shares.md#the-form-that-was-kept) leave no unfair wait over 3 s with one node short, but up to 29 s with eight. Freer advances cost the index.
- **Test:** `load/short-account-starves-a-lane`, and the `--wait` forms of `scale/eight-short-nodes-starve-a-lane` and `scale/shared-capital-looks-unfair`. They judge each lane by its share, and are expected to fail, though the last one's run met its demand.
- **Cost:** With exact shares, the longest wait on real processes was 26 to 29 s, on other seeds and a full machine.
