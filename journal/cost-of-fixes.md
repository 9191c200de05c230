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

The same at the end of those fixes, on a host that took more time from the machine. Again all was delivered, with clean audits. The newer build's latencies were higher, but the host also took more from its runs, so these do not show how much is its own.

| | 7ee4699c | e2db13ef |
|---|---|---|
| p50, ms | 26.4, 20.2, 22.5 | 22.5, 68.6, 31.7 |
| p99, ms | 84.0, 127.0, 50.2 | 131.1, 210.9, 60.9 |
| CPU for each hop, µs | 41.2, 40.9, 41.5 | 41.5, 39.9, 42.6 |
| The median node's memory, MiB | 45.0 | 46.5 |
| Time that the cores waited for the host, s | 78, 40, 58 | 67, 178, 97 |

Once more, on a quiet host, and also with 375 nodes at `--rate 700000` for 20 s, which is 32,984 payments a second. All was delivered, with clean audits.

| | 7ee4699c | 7b7aaba6 |
|---|---|---|
| p50, ms | 18.2, 17.4, 14.8 | 18.2, 15.7, 17.7 |
| p99, ms | 32.8, 33.3, 24.8 | 35.8, 31.2, 31.7 |
| CPU for each hop, µs | 41.3, 41.5, 39.3 | 42.3, 40.6, 41.7 |
| The median node's memory, MiB | 45.0 | 47.0 |
| p50 at the higher rate, ms | 47.1, 41.5, 39.4 | 45.6, 40.4, 41.0 |
| Its p99, ms | 167.9, 90.1, 80.9 | 91.1, 85.0, 78.8 |
| Its CPU for each payment, µs | 658, 643, 633 | 674, 642, 641 |

The fixes cost more [where a machine is nearly full](bugs/nearly-full-machine-refuses-payments.md#on-real-processes).
