# A withdrawal that comes back late leaves a maker past its position limit

**[Open](returned-withdrawal-passes-position-limit.md).** No fix is possible while withdrawals work a position off.

- **Found by:** Review of the manual's caveats, and then on real processes.
- **Shows as:** A maker that may be long 1,000 USD buys 900, withdraws 900 to a paused node and buys 900 more. The withdrawal comes back, and it is long 1,800. It then buys no more.
- **Cause:** A withdrawal works the position off when the hub has paid it, and [its return restores that](bounced-withdrawal-reopens-position-limit.md).
- **Why no fix exists:** A payee that keeps the money does nothing. So does one that is down, for any time, before it sends the money back. Until then the maker sees the same in both cases.
  It has promised to open the limit in the first, so it opens it in the second too, and the return finds the room used. Any waiting time only moves the case.
  The maker cannot refuse the money, since any member can pay into a hub account. It could call the return new capital, but would hold the same 1,800 and hide it, which was the earlier bug.
- **Fixed on the way:** `bound` counted only the limit of such a position, and so said too little. It now counts all of it, as it does after a limit is lowered. See `the_bound_counts_all_of_a_position_that_is_past_its_limit`.
- **Test:** `settlement/late-return-passes-position-limit`, which allows that bounded outcome and no worse.
