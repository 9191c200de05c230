# What the fixes since the second release cost

`tallow drill scenarios/one-machine.toml`, with release builds on 32 quiet cores. Three runs of each commit alternated. All delivered every packet, with a clean audit. Nothing was tuned.

| | 4724764 | 89be70d |
|---|---|---|
| p50, ms | 32.5, 29.7, 28.2 | 33.8, 31.7, 34.3 |
| p99, ms | 89.1, 58.4, 57.9 | 69.6, 79.9, 68.6 |
| CPU for each hop, µs | 44.4 to 45.2 | 46.1 to 46.4 |
| The median node's memory, MiB | 28.7 to 29.0 | 34.0 |

That scenario has no ILP clients, whose packets now wait for one more commit.

Under faults the cost is higher. With four crashes of a relay in 14 s, 0cb55a2 completed 596 payments and 4724764 completed 1,002, in one run each. [Blame](blame.md) halves a lane's room after a crash.
