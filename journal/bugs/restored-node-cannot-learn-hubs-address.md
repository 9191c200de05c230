# A node that was restored after its hub had moved waited for ever

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** The config had the hub's new address, yet the node waited for it at the old one, and `join` was refused.
- **Cause:** A config on an empty folder has no edits, and the wait for a hub keeps the API shut.
- **Fix:** A start that waits for a hub also dials the config's address, if that is new and the keys are the same.
- **Test:** `operations/restored-node-cannot-learn-hubs-address`.
- **Cost:** One idle attempt to connect while the two differ.
