# What the fixes since the second release cost

`tallow drill scenarios/one-machine.toml`, with release builds on 32 quiet cores. Three runs of each commit alternated. All delivered every packet, with a clean audit. Nothing was tuned.

| | 4724764 | 098c5f4 |
|---|---|---|
| p50, ms | 33.3, 28.7, 26.9 | 34.3, 33.8, 31.0 |
| p99, ms | 90.1, 71.7, 51.7 | 78.8, 68.6, 63.0 |
| CPU for each hop, µs | 44.3 to 44.7 | 45.6 to 46.6 |
| The median node's memory, MiB | 28.7 | 34.5 |

That scenario has no ILP clients, whose packets now wait for one more commit.

Under faults the cost is higher. With four crashes of a relay in 14 s, 0cb55a2 completed 596 payments and 4724764 completed 1,002, in one run each. [Blame](blame.md) halves a lane's room after a crash.
