# A halted start overwrites later books that were written while a copy was down, or all at once

**Still open.**

- **Found by:** Review of [the earlier fix](latest-data-loses-to-halted-start.md).
- **Shows as:** A node and its mirrors are started from a snapshot, and the hub halts the node. The operator brings back the latest data folder, as the error says to. The next start writes the old books over it, and five confirmed credits are gone.
- **When:** A mirror was down from the snapshot on. Or none was, and all that followed the snapshot was written in one burst. The same writes, spread over 5 s with every mirror up, are kept.
- **Cause:** A copy is protected only if its last batch names a later batch than the two logs share, and a batch names only what every copy had synced. That stands still while a copy is down. A burst presumably ends before it has moved.
- **Way round:** Bring back the latest of every copy together, and keep a copy of what is brought back.
- **Test:** `journal/halted-start-overwrites-unsynced-books`, in two forms.
