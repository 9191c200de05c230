# A mistaken hedge is not undone after a delivery

- **Found by:** Trying the histories nearest to [another fix](hedge-corrected-before-its-undoing.md).
- **Showed as:** After a withdrawal, a maker records 800 EUR in place of 80, records the right hedge, deposits its 80 EUR, and records the slip's opposite. It is left long 719 USD.
- **Cause:** A deposit does not say which hedge it delivers, so it ended the undoing of every hedge in its asset.
- **Not built:** Matching a deposit to a hedge by its amount. It would miss one that comes in parts, and a like guess once [misread a real hedge](real-hedge-is-taken-for-an-undoing.md).
- **Fix:** The desk [records what each side awaits](opposite-hedges-deliveries-free-position-limit.md). A hedge can be undone until its side awaits less than its amount, which proves that some of it has come.
- **Test:** `makers/hedge-undone-after-a-delivery`, and a test in `prices/hedges.rs`.
- **Cost:** A delivered hedge can still be undone while others of its side are awaited, so [a real deal on its exact terms](alike-hedges-deliveries-free-position-limit.md) is then taken for its undoing.
- **Left:** [Some undoings after eight more hedges](cancelled-hedges-stay-awaited.md).
