# A withdrawal can take a recovered charge before the peer has said that it will capture it

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** The node withdraws all of its equity. The peer then captures a packet whose Fulfill was lost, and that much is `unbacked`.
- **Cause:** The hold counts as the node's own money [until the peer says what it will capture](recovered-charge-can-be-withdrawn.md). That takes up to 4 s, and a peer of the second release never says.
- **Why it stays:** If every recovered charge were held back until a loss showed, one that no peer claims could never be withdrawn.
- **Test:** None. It was found by reading, and has not been shown on real processes.
