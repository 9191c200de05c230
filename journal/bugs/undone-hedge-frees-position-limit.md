# An undone hedge stayed awaited, and freed the position limit

- **Found by:** Independent testing of [the fix that brought it](opposite-hedges-deliveries-free-position-limit.md).
- **Showed as:** A slip of `buy 800` was undone by `sell 800`, after a deposit of 1 EUR or the upgrade from 7ee4699c. The desk read flat, with nothing undelivered. It took a later deposit of 800 for a delivery, and bought 1,700 EUR with a limit of 1,000.
- **Cause:** A hedge left the undoable list once any of its money may have come, and 7ee4699c's were never on it. So the opposite counted as a new deal, both were awaited, and nothing showed that.
- **Fix:** A hedge stays undoable until nothing is awaited in its direction. Unlisted hedges are known by their sum, and an opposite of that amount takes it back. The API, `tallow prices` and the console show `opposed`.
- **Not built:** Finding an unlisted hedge's terms in the history, which the engine can read only by key or from its start. A field that says whether a hedge is an undoing: programs written for 7ee4699c send none, so the desk still goes by the terms.
- **Test:** `makers/undone-hedge-frees-position-limit`, also with `--upgraded`, and `makers/cancelled-hedges-stay-awaited --late`. Two tests in `prices/hedges.rs`.
- **Cost:** More [real deals that look like an undoing](alike-hedges-deliveries-free-position-limit.md) are taken for one. They then cancel out, as all opposite deals did in 7ee4699c.
- **Left:** [Netted deals, and the undoing of one of several unlisted hedges](cancelled-hedges-stay-awaited.md).
