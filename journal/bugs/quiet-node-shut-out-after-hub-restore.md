# A quiet node went on using a hub that had gone back

- **Found by:** independent testing of settlement.
- **Showed as:** Its payout was `paid` on the old data, and it was shut out once the hub had the latest.
- **Cause:** Only nodes that lost something notice, and they told nobody.
- **Fix:** The hub seals how far its ledger has got into its news. A node that finds a loss shows it the last such mark, and the hub then moves no money until it is started again.
- **Test:** `funding/tests/rollback.rs`, and the script.
- **Cost:** A small frame with each update. Orders that come before the first node with proof has connected are still carried out.
- **Tried first:** A node's bare word would let any member stop the hub, so the mark is sealed.
