# A lane that lent its credit lost its share of a short account

- **Found by:** running `short-account.toml` on more seeds.
- **Showed as:** Jain's index was 0.934 on seed 918, against 0.95. Turns for bundles then lowered it to 0.885, and to 0.926 on seed 919.
- **Cause:** The allocator counted what a lane was granted, and not what it was asked to give back. Turns asked for more, also where no money came back to repay it.
- **Fix:** A release counts against the lane's grants, so it is repaid first. Relayed bundles take turns only while the account pays its way. The index is 0.979 and 0.991.
- **Tried:** Also charging the borrower for its loan gave 0.87 on seed 919. Making a bundle wait 1.8 s for its turn gave 0.92. At first the core lanes of `scale/weights-ignored-when-very-short` got 28%, because a customer's bundle that was already met still made floors yield. They now get 95%.
- **Test:** `scale/lender-loses-its-share`, and `funding/allocator.rs`.
- **Cost:** While the account drains, a relayed bundle waits for its lane's share, or until the node has been quiet for 5 s.
