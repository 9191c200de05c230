# A connector beyond the mesh could take all that an exact payment allowed

- **Found by:** Review of the manual's caveats.
- **Showed as:** A payment that was to deliver 10 cost its limit of 500.
- **Cause:** Only a probe showed the rate, and the connector passed on a fiftieth of it.
- **Fix:** The cost is [held to a confirmed price](../interledger-edge.md#a-hop-that-spoils-the-probe), where the node has one.
- **Test:** `connectors/hop-takes-limit-of-exact-amount`.
