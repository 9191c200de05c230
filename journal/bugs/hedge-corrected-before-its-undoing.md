# A mistaken hedge was not undone after the right one

- **Found by:** Independent testing of the clients.
- **Showed as:** After a withdrawal, a maker recorded 800 EUR in place of 80, then the right hedge, then the slip's opposite. It was left long 719 USD.
- **Cause:** [The desk kept](hedge-is-not-undone-by-its-opposite.md) only each asset's last hedge. The slip had also used up the money that was paid ahead, so the right hedge had counted too much.
- **Fix:** It keeps each asset's last eight, in one list, with what each was judged by. An opposite takes back what its hedge counted, and judges the later ones again without it, in any asset.
- **Test:** `makers/hedge-corrected-before-its-undoing`. The tests in `prices/hedges.rs` put other hedges between a slip and its opposite, and undo two slips in either order, after every history of three steps.
- **Cost:** Up to eight entries for each hedged asset in the maker's record, in place of one.
- **Left:** The opposite of an older hedge is a deal of its own. So was one [that follows a delivery](hedge-undone-after-a-delivery.md).
- **Stored data:** This changed the layout of the desk within version 5, which is unreleased. A folder in which an earlier build of that version recorded a hedge does not open, as independent testing of fixes found. No release wrote one.
