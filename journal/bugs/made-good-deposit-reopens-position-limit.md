# Making good a customer's deposit that a hub has lost works a maker's position off, so it can sell twice its limit

- **Found by:** Independent testing of the fixes to hubs.
- **Shows as:** A maker with a wrong feed is at its limit of 100,000 KES. A customer's deposit of 100,000 KES is lost with the hub's data, and is made good with no name, as recovery.md says. The maker's own KES are as before, but it sells 199,800.
- **Cause:** The deposit that makes good counts as the maker's own. The sum that the rewind took from its equity is not added to `unbanked`. By the code a lost deposit of its own works a position off twice.
- **Fix:** The node keeps the sum that is missing. What goes to that is not its own money.
- **Test:** `settlement/made-good-deposit-reopens-position-limit`, and `funding/tests/lost_lines.rs`.
- **Cost:** After a loss, the maker's own deposits work nothing off until the sum is made good.
