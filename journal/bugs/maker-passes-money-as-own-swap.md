# A maker in league with a screened account can hand it money as a swap

**Still open.**

- **Found by:** Reading the code, and then on real processes.
- **Shows as:** The maker prices the euro at ten cents. The account swaps 1 USD with a stated minimum, and has 9.99 EUR that no review saw.
- **Cause:** [An account's own swaps are not held](screened-swap-is-held.md), as promised, and a swap with a stated minimum may have any price.
- **Why it stays:** A node with no other price cannot tell a gift from a rate, and to hold every swap through another node would bring the old bug back.
- **Not tried:** Holding a swap that beats the node's own or trusted prices by more than the band. That would protect only nodes that have such prices.
- **Test:** `business/maker-passes-money-as-own-swap`.
