# A real hedge was cut by later ones

- **Found by:** Independent testing of fixes. It came from the fix of [a slip that is undone after the right hedge](hedge-corrected-before-its-undoing.md).
- **Showed as:** A maker recorded three true hedges: a purchase of 800 EUR that it had paid for, one of 300, and a sale of 800 at the first one's price. Each closed what swaps had opened, yet it ended short 300 USD. No money moved.
- **Cause:** The sale was taken for the first one's undoing. To see what it closed, `undo` left out the later hedges, but not the swaps that those had closed.
- **Fix:** An opposite never counts less than closes the position as it stands.
- **Test:** `makers/real-hedge-is-cut-by-later-ones`. A test in `prices/hedges.rs` varies the asset, the size, the side and the order of what comes between.
- **Cost:** None.
- **Left:** A real deal that exactly opposes one of the last eight, and that opens a position, looks the same as an undoing and is taken for one. That matters only if the first one's money had moved before it was recorded.
