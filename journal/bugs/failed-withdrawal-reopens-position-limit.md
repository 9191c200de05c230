# A withdrawal that the hub could not pay out worked a maker's position off

- **Found by:** The search for siblings of [a late return](returned-withdrawal-passes-position-limit.md), and then on real processes.
- **Showed as:** A maker that may be long 1,000 USD bought 900 and withdrew 900, which the hub's operator failed. It showed no position, and bought 900 more.
- **Cause:** The node [kept what a withdrawal did](bounced-withdrawal-reopens-position-limit.md) only if that went to another account.
- **Fix:** It keeps that for every withdrawal that it orders.
- **Test:** `flights/failed-withdrawal-reopens-position-limit`.
- **Cost:** One row of history for each withdrawal of the node's own money. One that an earlier release read has none.
