# A customer's deposit with no memo, credited afterwards, works a maker's position off

- **Found by:** Review of [the fix for reversed cash](reversed-cash-reopens-position-limit.md).
- **Showed as:** A maker has sold its limit of 100,000 KES. A deposit of 100,000 comes with no memo, and the operator then credits it to a customer. The maker has no more KES of its own, but sells 199,800 in all.
- **Cause:** `rebalance` took the deposit for capital and worked the position off at once. The later credit only added to the sum that is not banked. A withdrawal before its reversal did the same to a long position.
- **Fix:** The node keeps how much deposits and withdrawals have worked off. Nothing says whether the money of a credit that is not banked has come or is yet to come, so `span` gives the position for both cases, and each limit holds in both.
- **Tried first:** The same fix, twice. Each time [the marginal test of overload](overload-swings.md) then failed by chance, until [windows were steadied](short-of-cores-recovers-late.md).
- **Not chosen:** Shifting the position at the credit. If the maker has since gone long, that opens the other limit.
- **Test:** `tests/prices/terms.rs` of the engine, and `settlement/deposit-credited-later-reopens-position-limit`.
- **Cost:** A credit that is not banked takes room from sales, up to what deposits have worked off, until it is banked or `clear-position` is run. The loss budget does not value that part of the position.
