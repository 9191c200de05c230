# A withdrawal that comes back late leaves a maker past its position limit

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** A maker that may be long 1,000 USD buys 900, withdraws 900 and buys 900 more. The withdrawal comes back, and it is long 1,800. It then buys no more.
- **Cause:** A withdrawal works the position off when the hub has paid it, and [its return restores that](bounced-withdrawal-reopens-position-limit.md).
- **Why it stays:** Nothing says when a payee can no longer send money back.
- **Test:** None. It was found by reading, and has not been shown on real processes.
