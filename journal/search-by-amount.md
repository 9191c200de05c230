# Search by amount

## The problem

Routes were chosen by announced fees and spreads alone. A large payment took a narrow lane and went in many pieces, and a maker
with a thin spread got every payment although another's rate was 1.3% better.

A throwaway trial had charged each hop 2,000 ppm for every extra bundle. In the simulator that took the p99 of remittances from
2,195 to 655 ms on 3,000 nodes, and from 459 to 291 ms on 300. A model of the money alone put eight fixed candidates at 349 ms
and a search by amount at 191 ms, and found that counting the sender's own bundles halved what was left over 250 ms.

## What each part gains

`tallow sim` on `remittances-small.toml`, 15 s, seeds 104 and 105, with capital targets, `auto` and stripes in all rows. Every run
delivered 100% with no partial payment. The cost is the median payment's loss against the true prices.

| Added in turn | p99, ms | p99.9, ms | Hops | Cost, ppm |
|---|---|---|---|---|
| Fees and spreads only | 120, 120 | 238, 238 | 2.48, 2.32 | 831, 543 |
| Announced room | 77, 76 | 156, 152 | 2.45, 2.31 | 823, 575 |
| Own bundles in flight | 72, 71 | 133, 137 | 2.45, 2.29 | 823, 575 |
| Live ladders | 77, 82 | 129, 147 | 2.55, 2.44 | 551, 153 |

On `thin-capital-small.toml` in full, seed 104, all three took the p99 from 96 to 77 ms, and the worst second from 141 to 109.

Choosing by price costs time, since the best rate is often a hop further. It stays because customers keep 270 to 420 ppm more.

## Options

| Choice | Tried or weighed | Outcome |
|---|---|---|
| A toll only beyond a lane's cap, or also for nearing it | Both, before stripes | p99 143 against 137 ms, from 205. Three times the toll for nearing it gained nothing more |
| How near is near-equal | 0.1% and 0.3%, before stripes, two seeds | p99 147 and 152 ms against 139 and 139, for about 130 ppm. 0.3% was kept, and applies only among four makers or more |
| A toll on makers whose snapshot must be fetched first | 300 ppm a side | p99 160 against 156 ms. Left out |
| Pricing several candidate paths for each payment | Weighed | A search for each candidate, and a fetch for each maker on them |
| Price differences as signed costs | Weighed | Crossed prices make cycles of negative cost. Each side is charged its shortfall from the best instead, which ranks single conversions exactly and overcharges a second one |

## What went wrong

**Ranking cost more than searching.** The first version ranked all makers at each new snapshot. A sender that uses 150 makers gets
75 a second, and spent 3% of a core on it. That is now a budget, as searching is.

| Time for a payment, 3,000 nodes, remittances | Busiest sender | 10th | 100th | Median |
|---|---|---|---|---|
| First version | 6.3 µs | 37 µs | 306 µs | 46 µs |
| With the budget, and no toll for small loads or price noise | 3.3 µs | 7.3 µs | 20 µs | 46 µs |

**Overload fed the search.** On 256 crowded cores with single packets, searching and ranking led the profile. Busy hops left tolls
everywhere, late bundles looked like stalls, and each node spent its whole allowance. The simulator does not charge for searching, and
showed almost nothing: 43.7% delivered against 45.6% with every new toll off. An edge now counts up to 65 times while tries meet
busy hops, and a false alarm lengthens the patience.

**A young tree must be trusted.** Checking each branch against the tolls of the moment seemed free. With one try in twenty refused,
it took the busiest sender from 4.6 to 23 µs a payment. Raising the threshold for a search gave 20 µs, and trusting a tree until
another may be grown gave 8.6.

**Tolls can hide a route.** They made walks that pass one node twice look cheap, the search gave up repairing them, and a payment
failed as having no route. It now falls back on the tree's branch, and then on a search without the amount.

**Cutting a bundle to a lane's room left crumbs,** which missed their minimum by rounding. Bundles are now cut into even parts.
