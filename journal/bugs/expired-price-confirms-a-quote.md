# A snapshot that had expired long ago confirmed a false price

- **Found by:** Independent testing of sending and prices.
- **Showed as:** A payment arrived 10% short.
- **Cause:** Other makers' prices were copied out of their snapshots with no expiry, and cleared quotes for ten minutes.
- **Fix:** An opinion ends with its snapshot. Once any has, quotes wait for the panel to be heard again, since a vote without its expired dissenters is no vote. While a node is paying it asks just before that. A trusted maker is awaited even if three others answer first.
- **Test:** `no_opinion_outlives_its_snapshot`, `a_trusted_maker_is_heard_however_many_others_answer_first`.
- **Cost:** A node that pays by slippage asks a full panel about every 2 s, where it was every 20. A payment after a lull waits for the answers, up to a second if a member is silent.
