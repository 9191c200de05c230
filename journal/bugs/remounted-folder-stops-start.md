# A data folder that a start did without can stop the next start

**Still open.**

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A node and its mirrors die with one unconfirmed batch on the node's disk. It runs once with its volume not mounted. With the volume back it exits, and says that the folder holds confirmed records.
- **Cause:** [A start without two witnesses](unhalted-start-overwrites-unsynced-books.md) heard that disk without the batch, so the batch counts as confirmed.
- **Why it stays:** Every disk is as it would be if the batch had been confirmed and the mirrors had then gone back to a snapshot. To take it for a tail would lose it there. The error now names both readings, and gives the way out of this one first.
- **Way round:** Empty the data folder.
- **Test:** `journal/remounted-folder-stops-start`.
