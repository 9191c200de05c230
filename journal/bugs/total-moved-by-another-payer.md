# A payer was charged for a lost packet, and told that another payer's money was its own

- **Found by:** independent testing of the connectors.
- **Showed as:** 50 were sent and lost, another node paid 80 to the same details, and the payment said `complete`, delivered 80.
- **Cause:** Any growth of the total from the minimum up counted as the packet.
- **Fix:** Growth of over 5% more than the packet's quote, or than the rate of earlier packets, shows a shared connection, and leaves the packet in doubt.
- **Test:** `outside::doubt::a_total_that_grew_by_more_than_the_packet_could_bring_settles_nothing`.
- **Later:** Details that a caller gives count as [shared](../interledger-edge.md#whose-money-a-total-shows) unless it says `sole_payer`. `connectors/total-moved-by-another-payer --same` tests that.
- **Cost:** A payment stores one more amount. Another payer who brings just what the packet would have cannot be told from it, nor can any during a first packet to an asset that the node has no quote for.
