# A full table dropped a real node, and kept large invented ones

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** F02 for a node ten hops away.
- **Cause:** Nodes were dropped by standing alone, and a few hundred padded ones fill a table.
- **Fix:** They are dropped by standing for each byte.
- **Test:** The script of the same name in `tests/bugs`.
- **Cost:** None.
