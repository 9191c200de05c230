# A price that had improved overpaid an outside wallet's bill

- **Found by:** independent testing of clients and connectors
- **Showed as:** A bill of 80.00 EUR got 81.48 after a move of 1.8%.
- **Cause:** The last packet was sized from a snapshot up to 3 s old. The maker converts at its present price, and a connector passes all of it on.
- **Fix:** The payer asks each maker itself for its snapshot before the last packet, and before the probe or packet that shows the rate for it.
- **Test:** `connectors/better-price-overpays-wallets-bill`
- **Cost:** A round trip to each maker for each of those packets, one maker after another. For a bill that fits one packet, that includes every probe. With two makers and a round trip of 600 ms, a bill takes about 9 s, up from 3 to 3.6 s. A node makes at most 50 such asks a second. Beyond that, or if a maker does not answer within a second, it goes by the snapshot that it holds.
- **Left open:** [price-improves-under-last-packet](price-improves-under-last-packet.md), and [renewals-time-out-bill-on-slow-line](renewals-time-out-bill-on-slow-line.md), which this fix brought
