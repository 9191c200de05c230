# Hedges that cancel out stay awaited (open)

- **Found by:** Trying the histories nearest to [the fix that brought it](opposite-hedges-deliveries-free-position-limit.md).
- **Shows as:** A maker hedges `buy 800` and `sell 700`, and its bank delivers only 100. Later it is short 500 and deposits 500. It stays short 500, and shows -500 as undelivered.
- **Also:** After an opposite that the desk does not know for an undoing: its hedge has left the list, by eight more, a `clear-position`, a change of unit or the upgrade from 7ee4699c, and is not all that is awaited of such hedges. If a deal's money moved before it was recorded, the opposite of an unlisted hedge also leaves the unit's position wrong.
- **Cause:** Both deals are awaited in full, and the deposit is taken for a delivery. A position that reads too short has that much more room on the long side, so this frees the limit. It was first listed as rank 3, wrongly.
- **Why it stays:** Deposits of 100 and 500 are also what a bank sends that delivers the 800 in parts, and either reading frees the limit when the other is true. A fix needs the operator to say which deals were netted or undone, or a limit that holds under both readings. Neither has been built. The list of undoable hedges is short because each repricing may write it.
- **Test:** `makers/cancelled-hedges-stay-awaited` and `makers/undone-hedge-frees-position-limit --beside`. Both are expected to fail.
