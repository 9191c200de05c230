# A move back forgot the store that it left

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A standby that had missed a move took over, and its operator named the old store there. The other instance later filled the new store with no problem shown. A restore from the old one let a revoked token in.
- **Cause:** A move left the store in that instance's config, which need not be the one that the journal was in.
- **Fix:** The journal records where its last move went, and the next move leaves that store too.
- **Test:** `stores/move-back-forgets-the-store-it-leaves`.
- **Cost:** A few bytes in the roster, once a store has been left.
