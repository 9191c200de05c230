# Reversing a banked credit and withdrawing the cash works a maker's position off, so it can buy twice its limit

- **Found by:** Independent testing of the fixes to hubs.
- **Shows as:** A maker with a wrong feed is long at its limit of 100,000 KES. Cash of 100,000 is credited and banked. The credit is then reversed, and the cash is withdrawn at the hub to be handed back. The maker's own KES are as before, but it buys 200,000.
- **Cause:** `note_credit` stops at zero, so the reversal of a banked credit leaves no trace, and `rebalance` sets only deposits against that sum. The withdrawal works the long position off.
- **Fix:** The sum of credits that are not banked has a sign, and a withdrawal goes first to what is below zero.
- **Test:** `settlement/reversed-cash-reopens-position-limit`, and `tests/prices/terms.rs` of the engine.
- **Cost:** None.
