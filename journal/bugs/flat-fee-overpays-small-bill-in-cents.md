# Behind a flat fee, a small bill at a wallet that counts in cents is overpaid

- **Found by:** independent testing of recent fixes
- **Shows as:** A connector keeps 0.50 of each packet. A bill of 0.24 USD, which 0.74 would pay, gets 0.54 for 1.04, and the payment is `complete`. In an asset without a price, a bill of 0.23 got 1.91 for 2.59. It was seen only for bills smaller than the fee. The cost stays within `amount`, and the payer is told what arrived. 29c1ea05 sends the same packets.
- **Cause:** Two packets in a row fall short, so `rest_between` has no larger sample. The next is sized by the rate of one that the fee has nearly eaten. The probe that [an earlier fix](flat-fee-overpays-after-small-probe.md) added to `Sending::learn_rate` is left out for a receiver that rounds.
- **Open:** It was found after the engine was frozen for the release. Changes to this sizing have [split payments](flat-fee-splits-exact-payment.md) and [probed for ever](exact-amount-probes-for-ever.md), so a fix needs a sweep over many kinds of connector.
- **Test:** `connectors/flat-fee-overpays-small-bill-in-cents`, which is expected to fail. In its control the wallet counts in billionths.
