# Behind a flat fee, an exact payment brought too much, or failed within its limit

- **Found by:** A sweep of orders on real nodes, to check the fix of [flat-fee-splits-exact-payment](flat-fee-splits-exact-payment.md). The second release does the same.
- **Showed as:** Behind a connector that keeps 0.01 of each packet, an exact 1.15 with a limit of 1.18 brought 1.16. An exact 1.00 with a limit of 1.02 failed with F04 and sent nothing.
- **Cause:** The estimate took what arrives as proportional to what is sent. After a packet that fell short, that asks too much: the fee is paid already, and the amount was shown rounded down. Under a tight limit that packet also seemed to miss the order's rate.
- **Fix:** If the packet before showed enough, the next lies on the line between the two, and is never larger than the rate would make it. The short one is forgiven one unit of rounding. Each reply serves once, and no probe is added.
- **Test:** `connectors/flat-fee-misses-exact-amount`, and `an_exact_amount_arrives_behind_a_flat_fee_under_any_limit_that_covers_it`.
  Of 2,275 orders in the engine's rig, behind 13 kinds of connector, 185 brought too much and now none does. Another 132 that failed or were partial now complete, and none ends worse.
- **Cost:** None. The earlier reply is not journalled, so just after a restart the estimate is by the rate alone.
  The packet is rounded up, so a receiver that counts in billionths can get one too many, where it got up to 84,000.
- **Failed attempts:** Sending two thirds of the rest first [was far worse](flat-fee-splits-exact-payment.md). Probing any packet that might bring too much made others [probe for ever](exact-amount-probes-for-ever.md).
