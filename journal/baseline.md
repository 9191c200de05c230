# The baseline

The baseline is commit **82623cd**. It is the first that does the whole main job, and has the README.

Later commits are compared with it on one scenario: `tallow drill` with 300 nodes, 8 hubs, 30 methods and 12 countries,
offered 200,000 packets a second for 30 s. These runs alternated, baseline first, on a 32-CPU AMD EPYC virtual machine
that ran nothing else. Every audit was clean.

| Commit | Fulfilled a second | Share | p50 ms | p99 ms | CPU µs a hop | CPU-seconds spent waiting for the host |
|---|---|---|---|---|---|---|
| 82623cd | 76,406 | 38.3% | 901 | 35,652 | 121 | 205 |
| | 63,780 | 31.9% | 852 | 30,671 | 137 | 173 |
| | 45,974 | 23.0% | 1,458 | 47,710 | 196 | 288 |
| 47e50c0 | 142,692 | 71.4% | 389 | 1,884 | 71 | 131 |
| | 136,511 | 68.3% | 340 | 2,015 | 75 | 117 |
| | 172,154 | 86.2% | 311 | 2,015 | 66 | 50 |

The medians are 63,780 and 142,692, a ratio of 2.2, and the ranges do not overlap. Neither commit meets the scenario's
99.9% and 250 ms, so this compares them under overload. The baseline takes on payments that it retries for tens of
seconds and then fails. The later commit completes all that it takes on, and refuses the rest.

The host was contended, as the last column shows, so some of the spread is the host's.

On a later day and a calmer host, the same baseline carried 195,000 to 200,000 a second with a p99 of 520 to 1,016 ms. So the
ratio of 2.2 was mostly how each commit bore a starved host. [Performance](../docs/performance.md) has the current comparison.
