# A customer's deposit with no memo, credited afterwards, works a maker's position off

**Still open.**

- **Found by:** Review of [the fix for reversed cash](reversed-cash-reopens-position-limit.md).
- **Shows as:** A maker has sold its limit of 100,000 KES. A deposit of 100,000 comes with no memo, and the operator then credits it to a customer. The maker has no more KES of its own, but sells 199,800 in all.
- **Cause:** `rebalance` takes the deposit for capital and works the position off at once. The later credit only adds to the sum that is not banked, and does not put the position back.
- **Way round:** Credit first, or have the deposit name its customer.
- **Test:** `settlement/deposit-credited-later-reopens-position-limit`.
