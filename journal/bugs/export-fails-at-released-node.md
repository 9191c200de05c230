# Export fails at released node

- **Found by:** Independent testing of restored nodes.
- **Showed as:** `export history --since` exited with 3 at a node that still ran 7ee4699c.
- **Cause:** It always sent `only_new`, which that release refuses.
- **Fix:** The command first asks whether the node knows the parameter. If not, it exports as that release did, and says so.
- **Test:** `tests/bugs/restores/export-fails-at-released-node.py`.
- **Cost:** One more request.
