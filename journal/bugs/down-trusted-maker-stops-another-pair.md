# While a trusted maker was down, payments by slippage waited in any pair that it and another source priced between them

- **Found by:** Independent testing of the fixes to hubs and prices.
- **Showed as:** A payer trusted makers of USD/EUR and EUR/KES, and paid USD to KES through two others that confirmed each other. With the EUR/KES maker killed, every payment failed with T99.
- **Cause:** A missing half of a price across two sources counted as a silenced maker of the pair itself, so the peers' vote was never taken.
- **Fix:** The peers vote. So that a liar gains nothing by the outage, they cannot confirm a quote that is more than the band under what the two sources last said. That old price confirms nothing itself.
- **Test:** `payments/down-trusted-maker-stops-another-pair`, `the_peers_confirm_a_fair_price_while_half_of_a_trusted_one_is_missing`.
- **Cost:** One party behind most peers can keep what the market has moved in the payer's favour during the outage. If it has moved against the payer by more than the band, payments wait as before.
- **Not taken:** Leaving it all to the vote. Two keys then took any amount, which `two_trusted_makers_price_a_pair_between_them` forbids.
