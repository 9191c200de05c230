# Joining an unused hub again under another name halted the node

- **Found by:** Independent testing of the fixes to hubs.
- **Showed as:** "These books are old", at every start, though nothing was lost.
- **Cause:** The fix of two-old-copies-with-no-witness had a node send batch numbers to hubs where it has no account. It counts them by its name for the hub, and the hub by the node's key.
- **Fix:** A hub's last number follows its key to the next name.
- **Test:** `tests/bugs/settlement/renamed-unused-hub-halts-node.py`.
- **Cost:** A row of history for each hub that is removed.
