# Two payments that failed with nothing sent

- **Found by:** The random world, and a reading of how fees spread.
- **Showed as:** An invoice's last billionths failed with R01. An exact payment with one route failed for up to two minutes after a relay had raised its fee.
- **Cause:** A crumb's wait for a rival maker's price was dropped, and no crumb was planned while other routes were down. A large network passes changed fees on in batches, and the sender waited for those.
- **Fix:** A crumb waits as any packet does. A sender whose bundle falls short asks the relays on its path for their announcements.
- **Test:** `a_crumb_waits_for_a_rival_makers_price`, `a_crumb_waits_for_no_route_that_is_down` and `an_exact_amount_passes_a_raised_fee_that_has_yet_to_spread`, in `crates/lab/tests/engine`.
- **Cost:** One more kind of gossip, which release 0873548 ignores.
