# A start from a snapshot that no hub has halted overwrites later books that not every copy had synced

**Still open.**

- **Found by:** Review of [the earlier fix](halted-start-overwrites-unsynced-books.md).
- **Shows as:** A node and its mirrors are started from a snapshot while the hub is down, so the node waits. The operator sees the mistake, and brings back the latest data folder alone.
  All that it adds was written while a mirror was down. The next start writes the old books over it, and five confirmed credits are gone.
- **Cause:** The wrong run never learnt that its books were old, so its log does not say so. The folder's extra batches then look like a tail that a crash left uncommitted.
- **Considered, not built:** Mark a log as doubted until a hub vouches for it. After a power cut in a hub's outage, a copy that returns with an uncommitted tail would then stop the start.
  Or have each batch name the last committed one too. That would protect all but the last batches in flight, and changes every batch's layout.
- **Way round:** Bring back the latest of every copy together, and keep a copy of what is brought back.
- **Test:** `journal/unhalted-start-overwrites-unsynced-books`.
