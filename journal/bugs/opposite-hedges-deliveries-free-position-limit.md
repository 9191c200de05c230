# Delivering hedges of opposite sides freed the position limit

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A maker that may be long 1,000 EUR had hedged `buy 800` and `sell 700`, and was long 901. After both deliveries it read 201, took 600 more, and was long 1,501.
- **Cause:** The desk kept one signed sum of what was undelivered, here 100. The rest of each delivery counted as the maker's own money, which only ever shrinks a position. So the withdrawal counted, and the deposit did not.
- **Fix:** The desk also records how much is awaited in both directions, and money meets what is awaited in its own. Hedges, undoings, deliveries and returned withdrawals all change that through `Desk::revise`. An undoing takes its hedge off that hedge's side, so hedges that do not involve the unit are now listed as undoable too.
- **Not built:** Counting the first delivery as before, and taking that back when the second comes. It would suit a bank that nets, but leaves the limit open between the two.
- **Test:** `makers/opposite-hedges-deliveries-free-position-limit`. A test in `prices/hedges.rs` compares 2,000 random histories of swaps, deals, slips and part deliveries in three assets with a model that only adds them up.
- **Cost:** Deals that cancel out in any way but by an undoing [stay awaited](cancelled-hedges-stay-awaited.md), which the one sum got right. That bug [frees the limit too](undone-hedge-frees-position-limit.md), but takes a bank that nets or a late undoing, where this one took only two plain deals.
- **Left:** [Two real deals on the same terms](alike-hedges-deliveries-free-position-limit.md). The rules for a unit's money that moved before its hedge also stay: nothing records which deal that money was for.
- **Stored data:** 7ee4699c's sum is read as it is, with nothing awaited in the other direction, since that release kept no more. The desk's layout changed within version 5, which is unreleased, so a maker's folder from an earlier build of that version does not open.
