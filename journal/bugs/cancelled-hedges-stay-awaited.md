# Hedges that cancel out stay awaited (open)

- **Found by:** Trying the histories nearest to [the fix that brought it](opposite-hedges-deliveries-free-position-limit.md).
- **Shows as:** A maker hedges `buy 800` and `sell 700`, and its bank delivers only 100. Later it is short 500 and deposits 500. It stays short 500, and shows -500 as undelivered.
- **Also:** After an opposite that the desk does not know for an undoing. That is one after eight more hedges of the asset, a `clear-position`, a change of unit or an upgrade from 7ee4699c, or after any of the hedge's money has moved, even if that came back. If a deal's money moved before it was recorded, such an opposite also leaves the unit's position wrong.
- **Cause:** Both deals are awaited in full, and the deposit is taken for a delivery.
- **Why it stays:** Deposits of 100 and 500 are also what a bank sends that delivers the 800 in parts. Taking them for a delivery keeps the limit on what swaps and deals add up to, and the other reading does not. The list of undoable hedges is short because each repricing may write it.
- **Test:** `makers/cancelled-hedges-stay-awaited`, also with `--late`. Both are expected to fail.
