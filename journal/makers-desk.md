# A maker's desk

**The problem.** In a trial on real processes a maker bought 75,445 USD, and no export or event showed a trade. Its best prices were the same at 22% and at 99.98% of its limit.
`clear-position` took no amount, `income` was in no one unit, and a feed's bid and ask were skipped.

Only the chosen options were built. The others were ruled out by the reasoning here.

## Trades

| Option | At 50,000 swaps a second | Why not |
|---|---|---|
| A row for each swap | 50,000 rows and events a second | A relay writes no row now, and a row ends a round's early commits |
| Notices | Nothing on disk | A crash loses them, so they would not add up |
| The income's quarters of an hour | Nothing new | Too late to hedge by, and they have no pairs |
| **Sums by second and pair** | Four additions a swap, and a row a second for each pair | |

A `Fulfilled` record already has its fill, and replay already books it into the positions. The open sums are part of the positions, so they need no record of their own.
`price_costs` took 458, 477 and 382 ns to convert and settle a swap among 30 pairs, and 453, 508 and 409 ns with the sums. At 50,000 swaps a second, 31 ns is 0.16% of a core.
A trade is dated within the income's current period, whatever the clock says. Otherwise an outage over a period's end, or a clock that went back, would put it into another period than its income.

## The lean

| Option | Why not |
|---|---|
| Move the mid price, as textbooks do | Followers price by it and senders confirm by it. And prices lean only at a repricing, so once the lean passed the spread a trader could fill the limit, wait a second, and trade back at a gain |
| Widen the one spread | It repels the flow that would empty the position |
| **Widen one side, and narrow the other as far as the feed's price** | |

The last release decodes a board strictly, so the sides' spreads travel in the snapshot's extension. The board has the widest of them. An older sender is quoted less than it gets, and so never misses its minimum.

The default is 1,000 ppm at the limit. That is four times the 250 ppm that the router ignores, and with both legs a fifth of the default slippage. It sets in at a quarter of the limit, so flows that balance get exactly their quotes.

In the simulator, before and after the whole desk, with one run of each file's own seed:

| Scenario | Complete before | After | p99 before | After |
|---|---|---|---|---|
| `training` | All | All | 9.9 ms | 9.7 ms |
| `limping-maker` | All | All | 74.8 ms | 74.8 ms |
| `remittances-skewed` | All | All | 36.4 ms | 37.4 ms |
| `remittances-narrow` | All | All | 104.4 ms | 106.5 ms |
| `rough-day` | All but 1 | All but 1 | 160 ms | 205 ms |
| `short-of-capital` | 42.7% | 41.9% | 30.4 s | 30.4 s |

Three more seeds of `rough-day` gave 803 and 795, 250 and 250, and 156 and 154 ms, with the same bad payments.

**A wrong guess** was that a lean is only one more move of the market. But a payment in pieces causes it: 750 USD at its quoted minimum, on an idle route at a fixed price, ended in part at 664 when a repricing fell among its pieces.
No slower lean cures that. So a snapshot also has each position limit and the lean, and a sender prices its last piece before it sends the first.
The lean lowers no minimum that a slippage sets, since a lying maker could state any.

## Hedges

A deposit already works a position off. A hedge that only moved the position would count twice when its money came, and the maker could then pass its limit by that much.
So a hedge leaves an undelivered amount, which deposits meet first. Its cost counts in the loss, which is the only way that a feed which is wrong for good ever shows.

## Timings

Real processes with no mirrors, a debug build, a crowded machine, three runs each. All are in ms.

| | 2 trades, 3 hedges | 1,233 trades, 9,467 hedges |
|---|---|---|
| Record a hedge | 24 to 27 | 10 to 13 |
| `GET` the latest 20 trades | 14 to 23 | 3 to 7 |
| `GET` all trades | 23 | 12 to 20 |
| `GET` all hedges | 3 to 5 | 54 to 60 |
| `GET` the profit | 13 to 24 | 1 to 5 |
| `GET` the treasury | 18 to 31 | 4 to 13 |
| `export trades` | 49 to 54 | 41 to 47 |
| `maker hedges` | 20 to 30 | 174 to 191 |
| `maker profit` | 52 to 55 | 27 to 46 |
| `treasury` | 53 to 54 | 53 to 77 |

Several were slower while small, so the machine's load outweighed the size. A release build on a fuller machine took 14 to 52 ms for each request that needs a round, at 2 trades and at 909.
