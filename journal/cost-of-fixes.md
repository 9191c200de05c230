# What the fixes since the second release cost

`tallow drill scenarios/one-machine.toml`, with release builds on 32 quiet cores. Three runs of each commit alternated. All delivered every packet, with a clean audit. Nothing was tuned.

| | 4724764 | 4b2c34e |
|---|---|---|
| p50, ms | 31.0, 27.9, 26.9 | 32.5, 30.7, 30.0 |
| p99, ms | 80.9, 54.3, 52.2 | 69.6, 64.5, 58.4 |
| CPU for each hop, µs | 44.3 to 44.5 | 45.6 to 46.0 |
| The median node's memory, MiB | 28.7 | 33.0 |

Under faults the cost is higher. With four crashes of a relay in 14 s, 0cb55a2 completed 596 payments and 4724764 completed 1,002, in one run each. [Blame](blame.md) halves a lane's room after a crash.
