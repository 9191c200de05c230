# A withdrawal that comes back takes a maker past its limit

**Open.**

- **Found by:** Independent testing of the bound, prices and routes.
- **Shows as:** Long 1,799.82 USD on a limit of 1,000.
- **Cause:** A withdrawal opens the limit once the hub has paid it.
- **Why it is not fixed:** [Nothing shows that a transfer will stay](late-return-passes-position-limit.md). Only an operator's confirmation of each would do, and until it came, a maker that rebalances as the manual says would stop buying.
- **Other ways, tried on paper:** The hub could say when the payee has read the transfer. That would pass this script, but a payee sends money back later too, as after a review, and a hub's operator can fail a withdrawal.
  A member that runs no node never reads, so the limit would stay shut. `bounced-withdrawal-reopens-position-limit` demands that a real withdrawal opens it with no operator.
- **Why not count what may come back:** That is every withdrawal, for ever. A hub takes a refund of any line at any time, and its operator can fail even a confirmed withdrawal with `--came-back`. No withdrawal would then free the limit.
  Waiting for a payee's node to read the transfer would narrow the case. It needs a new request at the hub, and is not built.
- **Test:** `flights/returned-withdrawal-passes-position-limit`, which is expected to fail.
