# A neighbour filled a node's memory while its commits stalled

- **Found by:** Independent testing of flights, as a dishonest neighbour.
- **Showed as:** With its mirrors paused, a node grew by 557 MiB in 15 s. The neighbour needed no money.
- **Cause:** The answers to an `Open` wait for a commit. Their limit is for one connection, and those of a connection that had ended went on waiting.
- **Fix:** They are dropped with their connection, and so are the node's own questions. It grows by 45 MiB.
- **Test:** `peers/questions-pile-up-in-a-stall`.
