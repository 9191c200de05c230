# A Tallow payer overpaid an invoice

- **Found by:** Independent testing of upgrades. An upgrade run of the checker saw it too.
- **Showed as:** 10.01 for an invoice of 10, and once 11.371137 for 11.37, which is one relay's fee too much.
- **Cause:** A payer of 0873548 names no aim, so it got the tolerance that is meant for senders who count in cents. Later payers got some of it when only a crumb was due.
- **Fix:** No Tallow payer gets any. An old one is known by its sequence numbers, which start at random below 2^30.
- **Test:** `outside/old-payer-overpays-invoice`.
- **Cost:** Such a payer needs one more packet. One in 260,000 of its payments starts too low to be known.
- **Not chosen:** Refusing every first packet that is over. That has made deployed senders fail before.
