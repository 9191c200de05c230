# A process exits when it meets damage in its index of history

**Still open.**

- **Found by:** Independent checking of a record against the promises.
- **Shows as:** The index is damaged while a node is down. Its start exits with `a restart rebuilds it`, and the next start does. Nothing is lost. By the code, a standby can likewise meet damage only after its takeover.
- **Cause:** A bucket or a row is checked only when it is read, and a lookup that fails cannot wait for a new index.
- **Not tried:** Building it again in place while a start or a standby indexes, which leaves damage that a later lookup meets. Checking all of it at a start would make a restart's work grow with the history.
- **Test:** `journal/damaged-index-stops-a-start`.
