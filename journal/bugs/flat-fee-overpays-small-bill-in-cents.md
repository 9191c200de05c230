# Behind a flat fee, a small bill at a wallet that counts in cents is overpaid

- **Found by:** independent testing of recent fixes
- **Shows as:** A connector keeps 0.50 of each packet. A bill of 0.24 USD, which 0.74 would pay, gets 0.54 for 1.04, and the payment is `complete`. In an asset without a price, a bill of 0.23 got 1.91 for 2.59. It was seen only for bills smaller than the fee. The cost stays within `amount`, and the payer is told what arrived. 29c1ea05 sends the same packets.
- **Cause:** Two packets in a row fall short, so `rest_between` has no larger sample. The next is sized by the rate of one that the fee has nearly eaten. The probe that [an earlier fix](flat-fee-overpays-after-small-probe.md) added to `Sending::learn_rate` is left out for a receiver that rounds.
- **Tried:** The probe was also made for a receiver that rounds, after a last packet. The script held, and overpaid bills fell from 55 of about 2,000 to none. Independent testing then showed that it did not end the bug: behind a fee of 0.30 the tries circled, and a bill of 0.14 got 0.90 once the eight probes were used. It also took ordinary bills behind a cents connector from 4 to 8 packets to 14 to 20, so that one of six failed at the default timeout on a line of 600 ms. It was not kept.
- **Test:** `connectors/flat-fee-overpays-small-bill-in-cents`, which is expected to fail. In its control the wallet counts in billionths.
