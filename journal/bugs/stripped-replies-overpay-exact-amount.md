# A relay that dropped replies made an exact amount cost its limit

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** To deliver 100 to an outside receiver, with a limit of 500, sent 461. The payer was told that 100 had arrived.
- **Cause:** A packet with no reply, or a low one, counted as its share of `deliver` over `amount`. The fix of exact-payment-pays-its-whole-limit covered only Tallow addresses.
- **Fix:** `hold_to_rate` now serves outside payments too. Each packet is sealed with a minimum within 1% of its rate, and counts no less. The rate is journalled with the attempt, so a packet that an earlier release sealed is repeated unchanged.
- **Test:** `replies_that_a_hop_strips_do_not_make_an_exact_amount_cost_its_limit`, and `peers/stripped-replies-overpay-exact-amount`.
- **Cost:** A packet whose rate has fallen by over 1% is declined, and sent again at the new rate.
