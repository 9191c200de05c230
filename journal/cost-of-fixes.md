# What the fixes since the second release cost

`tallow drill scenarios/one-machine.toml`, with release builds on 32 quiet cores. Three runs of each commit alternated. All delivered every packet, with a clean audit. Nothing was tuned.

| | 4724764 | 36779d2 |
|---|---|---|
| p50, ms | 30.2, 28.7, 28.4 | 33.3, 31.7, 30.5 |
| p99, ms | 67.6, 57.3, 76.8 | 72.7, 92.2, 65.0 |
| CPU for each hop, µs | 44.4 to 44.9 | 45.7 to 46.2 |
| The median node's memory, MiB | 28.7 | 34.0 |

That scenario has no ILP clients, whose packets now wait for one more commit.

Under faults the cost is higher. With four crashes of a relay in 14 s, 0cb55a2 completed 596 payments and 4724764 completed 1,002, in one run each. [Blame](blame.md) halves a lane's room after a crash.
