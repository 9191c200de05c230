# Behind a flat fee, a bill can still be overpaid, or fail within its limit

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A connector keeps 0.30 of each packet, packets are at most 100, and the wallet counts in billionths. A bill of 95 with a limit of 110 brings 95.22, and the payment is `complete`. The excess is up to about one fee.
  A bill of 0.25 with a limit of 1 fails with F04, though 0.55 would pay it.
- **Cause:** A limit over the largest packet is cut into even steps, so the probe is smaller than the last packet, and its rate counts the fee more than once. No packet falls short, so [the line between two replies](flat-fee-misses-exact-amount.md) is never used.
  For the small bill, the short packet misses the order's rate, so the sender learns nothing from it and sends it again.
- **What was tried:** No fix yet. One would probe again at the last packet's real size, and learn from every reply that shows the bill to be in reach. Two earlier changes of that kind [split payments](flat-fee-splits-exact-payment.md) or [probed for ever](exact-amount-probes-for-ever.md), so it needs a sweep over many kinds of connector.
- **Fix:** A last packet that is larger than its sample is probed first, at most 8 times. A short packet teaches its rate if the one before was enough.
- **Test:** `connectors/flat-fee-overpays-after-small-probe`, plain and with `--small`.
