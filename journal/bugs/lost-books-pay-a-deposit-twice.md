# After `accept_loss`, a deposit can still be both credited and sent back

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** The node is short by the deposit, which its books show as less equity or as `unbacked`.
- **Cause:** One that [the lost books had refunded](accept-loss-credits-returned-deposit.md) is credited until the refund's line is read, and cannot be reversed once it is spent.
  A plain transfer with a memo that [they had credited](accept-loss-sends-credited-deposit-back.md) goes back if the old books have no room for it, since its refunds are added up and cannot be matched.
- **Not tried:** Reading the statement to its end before any such credit can be spent.
- **Test:** None. It was found by reading, and has not been shown on real processes.
