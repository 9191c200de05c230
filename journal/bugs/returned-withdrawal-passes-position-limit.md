# A withdrawal that comes back takes a maker past its limit

**Open.**

- **Found by:** Independent testing of the bound, prices and routes.
- **Shows as:** Long 1,799.82 USD on a limit of 1,000.
- **Cause:** A withdrawal opens the limit once the hub has paid it.
- **Why no fix exists:** Take two runs. In both the maker buys 900, withdraws 900 to a member that is paused, and is asked to buy 900 more. In one the memo names an account of the payee's, and in the other it does not.
  Only the payee knows its accounts, so the maker and the hub cannot tell the runs apart. In the first the money stays away, and the maker must buy: the manual says that a withdrawal frees the limit, and
  `settlement/late-return-passes-position-limit --control` is that run. In the second it must refuse, since [it cannot turn the return away](late-return-passes-position-limit.md).
- **Built, and dropped:** Each held the strict script, at 899.91.

  | Attempt | What it broke |
  |---|---|
  | A withdrawal to another member frees nothing by itself | After a real withdrawal of 900, a swap of 900 was still refused 20 s later, in `settlement/bounced-withdrawal-reopens-position-limit`. The control above could not make its second swap |
  | A return counts as capital, and restores no position | The maker held 1,799.82 from swaps, showed 899.91, and went on buying. That script and `settlement/late-return-passes-position-limit` failed |

- **Not built:** Freeing the limit once the payee has read the transfer. It needs a new request at the hub, fails the same control, and keeps the limit shut for a member that runs no node.
  The two runs then only part later: a hub takes a refund of any line at any time, and its operator can fail even a confirmed withdrawal with `--came-back`.
- **Test:** `flights/returned-withdrawal-passes-position-limit`, which is expected to fail.
