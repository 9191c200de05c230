# What the fixes since the second release cost

`tallow drill scenarios/one-machine.toml`, with release builds on 32 quiet cores. Three runs of each commit alternated. All delivered every packet, with a clean audit. Nothing was tuned.

| | 4724764 | 859d0f3 |
|---|---|---|
| p50, ms | 34.3, 31.0, 29.7 | 39.9, 34.8, 35.8 |
| p99, ms | 70.7, 62.0, 59.4 | 87.0, 81.9, 90.1 |
| CPU for each hop, µs | 44.7 to 45.1 | 47.0 to 47.4 |
| The median node's memory, MiB | 28.7 | 34.5 |

That scenario has no ILP clients, whose packets now wait for one more commit.

Under faults the cost is higher. With four crashes of a relay in 14 s, 0cb55a2 completed 596 payments and 4724764 completed 1,002, in one run each. [Blame](blame.md) halves a lane's room after a crash.

## Since the fourth release

`tallow drill` of a mesh one eighth of the full size, with release builds on 32 quiet cores. Three runs of each commit alternated. All delivered every packet, with a clean audit.

| | 7ee4699c | 15ec87d0 |
|---|---|---|
| p50, ms | 21.2, 18.4, 17.7 | 20.5, 23.6, 19.5 |
| p99, ms | 38.4, 35.3, 37.9 | 44.5, 47.1, 38.4 |
| CPU for each hop, µs | 36.5, 37.0, 37.0 | 37.1, 38.3, 38.0 |
