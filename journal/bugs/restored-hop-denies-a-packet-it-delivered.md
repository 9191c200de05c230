# A restored hop denied a packet that it had delivered

- **Found by:** Independent testing of the random world.
- **Showed as:** A wallet got 40 for a payment of 20.
- **Cause:** The hop doubted its books only until its first restart after the finish.
- **Fix:** It doubts them for each peer until that one has listed its open bundles, and keeps the answers that it gave. Books with no trace of a peer's money deny nothing either, which is for those that began empty. That case has no test.
- **Test:** `restores/restored-hop-denies-a-packet-it-delivered`.
- **Cost:** A record for each peer after a restore.
