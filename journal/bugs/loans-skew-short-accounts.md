# Short accounts miss the promised fairness on some seeds

**Open.**

- **Shows as:** Jain's index of 0.944 in `scale/eight-short-nodes-starve-a-lane` at 46e8a313, against 0.95. Its audit is clean, and its other limits are met. A few commits earlier the same seed gave 0.980.
- **Cause:** That run was not traced. Where one was, a light lane had borrowed a large packet in an account with no income, and its lenders were never repaid. [Fair shares](../fair-shares.md#one-lane-could-sink-the-index) has what was tried.
- **Test:** That script, which is expected to fail. It may pass after any change to the engine, which would not show a fix.
