# Short accounts miss the promised fairness on some seeds

**Open.**

- **Shows as:** Jain's index of 0.944 in `scale/eight-short-nodes-starve-a-lane` at 46e8a313, against 0.95. Its audit is clean, and its other limits are met. A few commits earlier the same seed gave 0.980. At 9d7cf304 one node that is a little short gives 0.919.
- **Cause:** Those runs were not traced. Where one was, a light lane had borrowed a large packet in an account with no income, and its lenders were never repaid. [Fair shares](../fair-shares.md#one-lane-could-sink-the-index) has what was tried.
- **Test:** `scale/loans-skew-short-accounts`, which is expected to fail. It has taken the index over from that script and from one test of `simulator/shortage.rs`. It may pass after any change to the engine, which would not show a fix.
