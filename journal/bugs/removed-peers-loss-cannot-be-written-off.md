# A loss on a removed peer's lane cannot be written off

**Still open.**

- **Found by:** Review of write-offs.
- **Shows as:** A relay loses 450 to its next hop, and removes that peer. `tallow books` shows the money as stranded, and `peer write-off` says that there is no such peer.
- **Cause:** `write_off` finds the lane by the name of a peer in the settings, and a removed peer has none.
- **Way round:** Write off first, or add the peer again and then write off.
- **Test:** `operations/removed-peers-loss-cannot-be-written-off`.
