# A retry to the node itself was not counted

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A row's second try paid an account of the same node, which spent it. Both runs were first repeated after the finish, and the first try paid the old address too.
- **Cause:** A later try to the node itself was no exit, though its earlier try had gone to another node.
- **Fix:** Every later try is an exit.
- **Cost:** A local retry waits for a hub or the store. One that is lost is never found, so only `restore --all-repeated` ends the doubt.
- **Test:** `tests/bugs/restores/retry-to-own-node-is-not-counted.py`.
