# A price that improves while the last packet is on its way overpays a bill

- **Found by:** work on [better-price-overpays-wallets-bill](better-price-overpays-wallets-bill.md)
- **Shows as:** A bill of 4,000 KES gets 4,062. The payer is told what arrived.
- **Cause:** A STREAM packet names the least that must arrive, and no most. Only the receiver can decline a surplus.
- **Open:** No sender can prevent it when the price is a connector's, as in the script. For a maker's price, the bundle could name a most for the last node to enforce. That changes the protocol and the stored flights, and was not tried. Asking the makers again has narrowed that case from 3 s to about a round trip.
- **Test:** `connectors/price-improves-under-last-packet`, which is expected to fail.
