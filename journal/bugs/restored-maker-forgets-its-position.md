# Restored maker forgets its position

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A restored maker forgets the swaps of the lost window, and can pass its position limit.
- **Cause:** `peer write-off` and `peer claim` do not move the positions.
- **Fix:** None, and none has been tried. A plan: Book both into the positions after a restore.
- **Test:** `tests/bugs/restores/restored-maker-forgets-its-position.py`, which is expected to fail.
- **Cost:** None.
