# Retention left one copy of old history

- **Found by:** Independent testing of retention.
- **Showed as:** With `backup retain 30`, losing the store and the node's one disk leaves a node that cannot start at all, though both mirrors are sound and its history is a minute old.
- **Cause:** Each edition raised a floor, and every copy dropped the archive before it.
- **Fix:** The floor no longer rises. Only rows leave the disk, and those that the store loses are made again from the archive. See [the decision](../the-store-is-one-place.md).
- **Test:** `tests/bugs/stores/retention-leaves-one-copy.py`, and the random world, which loses the store along with a disk.
- **Cost:** About 190 bytes a payment at every copy, for good. A start on an empty disk, and a restore, index the whole archive.
