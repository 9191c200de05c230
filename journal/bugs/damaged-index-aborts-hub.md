# A damaged index aborted a hub

- **Found by:** Independent testing of hubs.
- **Showed as:** One member's request for a day's statement aborts a hub whose index is damaged, with signal 6, where 7 other requests make it start again in place.
- **Cause:** A lookup gives nothing at damage, and two callers took a row for certain.
- **Fix:** The hub's days and the node's trail go on to the round's end, where the journal fails and the process starts again in place.
- **Test:** `tests/bugs/hubs/damaged-index-aborts-hub.py`.
- **Cost:** None.
