# Behind a flat fee, an exact payment was cut up, and ended partial or brought too much

- **Found by:** Independent testing of the fix of [exact-amount-passed-in-cents](exact-amount-passed-in-cents.md), which caused it.
- **Showed as:** Behind a connector that keeps 0.01 USD of each packet, an exact 950.72 KES ended partial with 914.89, and 6,124.72 brought 6,136.70 in 9 packets.
- **Cause:** The fee left the packet for the whole rest a little short, so the next had to be larger, and was cut to two thirds. Each piece paid the fee again and was short again.
- **Fix:** A packet that was meant as the last has shown the rate at about the right size, so the rest goes whole.
- **Test:** `connectors/flat-fee-splits-exact-payment`, and `outside::doubt::cents::a_flat_fee_is_paid_once_for_an_exact_amount`. Of 120 random orders behind such a fee, 46 ended partial and 37 brought too much before. With this fix none was partial, and 8 [brought a cent too much](flat-fee-misses-exact-amount.md), as in the second release.
- **Cost:** Behind a connector whose unit is worth more than the receiver's, the estimate grows slowly. Of 60 such orders one failed with nothing sent, where 10 had ended partial.
