# A surplus showed as forwarding fees, and equity as a balance of zero

- **Found by:** Setting Tallow up as a remittance firm would.
- **Showed as:** A node with one peer had forwarding fees. The statement of `_node` closed at 0.00 beside an equity of 18,990.23, though the glossary said that equity shows there.
- **Cause:** All that a transfer left over was counted as a fee. `_node` is a name in the history, and has no balance.
- **Fix:** Income has the part `surplus`. The statement of `_node` is refused, with where to look instead, and the glossary says so.
- **Test:** `business/own-figures-are-misnamed`.
- **Left:** Equity has no statement of its own, and a hub's debit of the node shows only in `tallow hub-statement`.
