# The reversal of a mistyped credit left its review

- **Found by:** [Trials of the restores' fixes](../changed-checks-17.md). No release had it.
- **Showed as:** Both ends lose a payment of 100, which is paid again. A `deposit --lost` of 1000 opens a review of 1000 out of the equity. `reverse` succeeds and leaves that, and the right credit is refused.
- **Cause:** Nothing tied [that review](both-ends-restored-pay-twice-unnoticed.md) to its credit, so the reversal took back only what the account had got.
- **Fix:** The credit records its review. Its reversal gives a held one back to the equity, and another credit can then open it again. If the review has been returned and the account got nothing, the reversal is refused.
- **Not taken:** To refuse more than the repeat delivered would refuse a first payment that got a better price, and still take too small a figure.
- **Test:** `restores/mistyped-lost-credit-leaves-its-review`.
