# A trusted maker's gift to a screened account passed against the node's own price

- **Found by:** The search for siblings of [a trusted maker's gift](swap-passes-money-round-screening.md), and then on real processes.
- **Showed as:** 89.90 EUR for 9 USD with no review, while the node's own feed priced the euro at 1.
- **Cause:** Against a trusted maker the node's own price was one vote, and a tie passed.
- **Fix:** A screened account's swap is refused if it beats the node's own price by over the band, whoever offers it.
- **Not taken:** The same say for other trusted makers. One with a broken feed would then send every screened swap to itself, at its own bad price.
- **Test:** `flights/trusted-gift-beats-own-price`.
- **Cost:** While the node's own feed is wrong, screened accounts may be refused a true price.
