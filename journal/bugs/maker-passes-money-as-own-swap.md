# A maker in league with a screened account could hand it money as a swap

- **Found by:** Reading the code, and then on real processes.
- **Showed as:** The maker priced the euro at ten cents. The account swapped 1 USD with a stated minimum, and had 9.99 EUR that no review saw. In the engine's rig, a maker with a true quote did the same by adding to the bundle.
- **Cause:** [An account's own swaps are not held](screened-swap-is-held.md), as promised. A swap with a stated minimum could have any price, and nothing limited what arrived.
- **Fix:** A screened account's swap is sent only at a price that is confirmed as one with slippage must be, though it may be dearer. On arrival, a bundle that brings over the band more than its plan is refused. So nothing is held, and nothing passes on one maker's word.
- **Test:** `business/maker-passes-money-as-own-swap`, and the three tests of a screened account's swap in `crates/lab/tests/engine/screening.rs`. The script used to take a refused swap for a failed set-up.
- **Cost:** Where nobody else prices a pair, a screened account cannot swap until the operator trusts the maker. A bundle that was out at a restart is refused and planned again.
- **A limit:** A price within the band cannot be told from an honest one, so each swap can still gain that much. A trusted maker is believed.
