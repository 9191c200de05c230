# The count of a released hub on old data is believed

**How it ended:** Fixed: a node [refuses such a hub](../old-releases.md).

- **Found by:** Writing scripts for the limits in [Restores](../restores.md).
- **Shows as:** A node is restored and finished while its hub, on 7ee4699c, runs on a snapshot that nobody has caught yet. A repeat after the finish, which is later than the guide says, pays a wallet again.
- **Cause:** That release does not say that it lacks proof of its data, so its low count ends the search. [A later hub does](put-back-hub-ends-the-search.md).
- **Built, and not kept:** [No such hub's count ends the doubt](../released-hub-ends-no-doubt.patch). The script then held. But `only-backup-off-holds-later-payments` failed: with such a hub, a restore that has lost nothing holds outside payments and payrolls past `--finish`, and sends each waiting remittance to review.
  A second reader found the port of that script weaker. The node gets the same answer from that hub in both histories, so no rule passes both.
- **Argued:** To search again when the hub reports its loss would miss the repeats that came before, and would need a rule for how long after a restore that holds.
- **Test:** `restores/released-hubs-old-count-is-believed`, on a hub of the previous release.
