# A firm quote that is repeated after a restore is charged its cost, if the budget has no room

**Open.**

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A lost firm quote that is repeated when the budget has no room is charged its cost, and not its amount: 19.90 for 20.
- **Cause:** `settle_price` rounds up only a payment that has a cover.
- **Test:** `restores/repeated-firm-quote-costs-less-without-budget`, which is expected to fail.
