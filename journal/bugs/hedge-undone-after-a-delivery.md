# A mistaken hedge is not undone after a delivery (open)

- **Found by:** Trying the histories nearest to [another fix](hedge-corrected-before-its-undoing.md).
- **Shows as:** After a withdrawal, a maker records 800 EUR in place of 80, records the right hedge, deposits its 80 EUR, and records the slip's opposite. It is left long 719 USD.
- **Cause:** A deposit does not say which hedge it delivers, so it ends the undoing of every hedge in its asset.
- **Tried:** Nothing was built. Matching a deposit to a hedge by its amount was only argued: it would miss one that comes in parts, and a like guess once [misread a real hedge](real-hedge-is-taken-for-an-undoing.md). An undoing that names its hedge would need no guess.
- **Test:** `makers/hedge-undone-after-a-delivery`, which is expected to fail.
