# Rounds, and what a payment waits for

**Problem.** On `one-machine.toml` a payment waited about 70 ms, where its syncs and round trips need under 10. A node slept out its round
while its mirrors' answer lay unread, and busy nodes were spaced as far apart as quiet ones. The aim was half the wait for three quarters of the CPU.

**Method.** Throwaway settings and counters, in `release` builds. One-machine runs were 5 or 6 s on a quiet 32-core virtual machine, and those on
32 machines of 8 cores were 10 to 18 s. Each figure is one run. Equal runs differ by 5% in CPU, and by up to half in p50 when the host is busy.
CPU is the mesh's, without the load and the witness.

## The roofline

A payment over *h* hops waits for 2*h* + 1 rounds to begin, for 2*h* one-way trips, and for *h* + 2 commits in turn. The promises need every one of those commits.

| | One machine, 200,000 packets a second | 32 machines, 400,000 in remittances, no spacing |
|---|---|---|
| Hops | 2.1 | 2.9 |
| For each payment | 1.7 wake-ups of a node's logic and 1.1 of its API, 6.5 TCP segments, 0.35 disk writes | 14 rounds, 4.5 commits, 4.1 frames from hubs, 89 segments with the tunnels' own |
| CPU, µs | Logic 320, API 90, mirrors 70 | 3,450 |
| What sets the median | The spacing of rounds | Commits of 10 to 14 ms: 68 of 79 ms in one run |

On those 32 machines a TCP round trip takes 2.7 ms at a light load, 4 at 400,000 and 8 at 1,600,000. A commit waits for the slower of two, and for a mirror's sync.
So no pacing gives them a p99 of 125 ms. Fewer commits in turn, or quicker ones, would.

## What was kept

| One machine | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| As it was | 106 | 219 | 560 |
| Wake for the mirrors' answer, with the old spacing | 385 | 958 | 603 |
| And 300 ms over the root of the inputs a second, up to 20 ms | 36 | 74 | 545 |
| The same with 450 ms, scaled by the machine's load | 47 | 86 | 505 |
| And mirrors' rounds of up to 1 ms | 46 | 84 | 474 |
| The same, up to 30 ms (with functions ordered, as below) | 45 | 94 | 465 |

Waking for the answer fills the machine unless rounds also go further apart. That wake-up takes in no new work, which would start a commit and so cause another.
Only the mirror that was last the slower is watched, since a commit needs both. That showed no clear gain by itself.

A quiet machine now holds no round back. One BTP packet in flight took 0.9 ms, where it had taken 4.

## How steeply spacing follows the load

| 32 machines | CPUs busy | Delivered | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| 400,000, no spacing | 66% | 100% | 72 | 233 | 3,630 |
| 400,000, about 150 ms over the root | 62% | 100% | 77 | 246 | 3,340 |
| 400,000, about 450 ms | 59% | 100% | 106 | 344 | 3,080 |
| 1,600,000, up to 20 ms | 84% | 81% | 307 | 6,554 | 1,840 |
| 1,600,000, about 600 ms, up to 40 | 72%; 67% | 99.74%; 99.97% | 197; 150 | 504; 348 | 1,140; 1,050 |

At 400,000 the median node has 30 inputs a second, so a wait gathers little. At 1,600,000 only long rounds carry the load. The CPUs are nearly as busy in both,
so spacing goes by the sixth power of their share. Time that the host steals is left out of that share.

That choice has a price on one machine, where waiting is cheap and saves more. With 450 ms at a share of 55% in place of 65%, a payment took 449 µs against 474 and 497.

## The sixth power was wrong

That rule had never run on several machines, and when it did it was a regression. Machines differ, and it gave the fullest ones rounds of 40 ms. Most slow
payments had crossed one of them. These are a sender's own latencies, on 32 machines, [with probes](gateways.md). Hosts took 8 to 12% of the time on average.

| At 400,000 | Spacing, mean in ms | p50, ms | p99, ms | Cores of the mesh |
|---|---|---|---|---|
| 450 ms and the sixth power, up to 40 ms | 5.9, 8.0 | 45, 62 | 294, 399 | 68, 69 |
| The same, up to 8 ms | 5.6 | 55 | 150 | 71 |
| 250 ms and the square, up to 12 ms, with the own disk standing in later | 7.5 | 57 | 128 | 66 |
| None | 0 | 40, 48 | 115, 126 | 73, 76 |
| With gateways: 400 ms and the cube, no further once crowded | 6.2 | 44 | 106 | 63 |
| With gateways: 220 ms, likewise | 4.3 | 36 | 90 | 69 |
| With gateways: none | 0 | 26 | 73 | 67 |

| At 1,600,000, without gateways | Spacing | p50 | p99 | Cores |
|---|---|---|---|---|
| The sixth power | 22.3 | 109 | 280 | 100 |
| A fixed 450 ms | 20.6 | 108 | 275 | 103 |
| 250 ms | 11.7 | 95 | 272 | 115 |
| 100 ms | 4.5 | 100 | 365 | 121 |
| None | 0 | 113 | 453 | 122 |

The first two runs of the sixth power also had the worst hosts, so the size of its harm is uncertain. But a crowded machine gains nothing beyond about 250 ms.
So spacing now stops growing at a share of 65%, and only a real wait for a core stretches it further. Below that share it goes by the fourth power: the cube
still held back a lone client's rounds on a machine that was a quarter busy.

The constant is a trade. With gateways at 1,600,000, 220 ms gave a p99 of 168 ms for 1,364 µs a payment, and 400 ms gave 207 for 1,246. It is 400.
300 was tried and taken back: a simulated mesh on one core then still refused two packets a second after its surge, on one seed of eight. That is a thin
margin either way. Dropping the node's window as soon as commits are quick cured it too, but lowered the worst second of a surge from 5,600 packets to 2,400.

## A mesh that is short of cores

The wake-up for a commit is one more for each round, and a starved mesh cannot afford it. With rounds of up to 40 ms, 150 nodes on 6 cores delivered 99.9% of 120,000
packets a second and 43% of twice that. But 300 nodes delivered 37% of 60,000, where [82 and 97%](overload.md) had been measured on another machine.
Four such meshes side by side delivered 19 to 28% while three had a limit of 40 ms, and 39 to 65% while all had 60 to 120. They shared a disk, so the settings
could not be told apart further. The limit for a starved process is now 80 ms.

In those runs the own disk often stood in for a mirror that was only as starved as everything else, and took a tenth of the CPU. That is not yet cured.

## The result

`one-machine.toml` in full, in three alternating pairs on a quiet 32-core machine, both built with fat LTO.

| | 6e2f396 | 7c6ecbf |
|---|---|---|
| p50, ms | 76.8, 70.7, 69.6 | 33.3, 27.9, 32.3 |
| p99, ms | 147, 109, 109 | 70, 58, 68 |
| CPU a hop, with the load and the witness, µs | 48.6, 44.0, 44.0 | 45.2, 44.6, 45.1 |
| For each payment: the load, µs | 49, 45, 45 | 45, 43, 45 |
| The witness | Not metered. About 43 in other runs | 28, 27, 27 |
| The mesh | About 525, 470, 470, by subtraction | 500, 496, 500 |
| A lone payment over 4 hops, p50 in ms | 6.70, 6.62 | 6.94, 7.05 |
| 300 nodes on 6 cores at 60,000 a second, one run of 10 s | 51% delivered | 78% |

The wait is under half. **The CPU target is missed:** a payment takes about 6% more than it did, where a quarter less was wanted. The lone payment is 5% slower.
The sixth-power rule has not itself run on several machines: the rows above are settings near it.

## What failed

| Idea | Result |
|---|---|
| The own disk and one mirror | One machine: p50 78 ms and 544 µs. 32 machines: p50 66 and 60 ms against 72 and 73, for 8% more CPU, and a collapse at 1,600,000 with rounds of 20 ms |
| Mirrors' rounds of 2 ms | p50 68 ms, and no less CPU |
| Hot functions laid side by side, on half as many pages | 485 and 516 µs, against 474 to 505 in other runs |
| Huge pages for the heap; no address randomisation | 484 µs for both together, against 505 |
| Delayed TCP acknowledgements after every read | 8.2 segments a payment against 8.5, and no less CPU |
| `SCHED_BATCH` | 489 µs against 505 |
| Each process confined to 4 cores, or to 1 | 478 and 443 µs against 505. Not kept: a fixed core fails a node that becomes busy, and it [lengthened the tail](tail.md#placement) on 32 machines |
| No spacing where a round would gather under 4 inputs | About what a shorter spacing for all gives |

The profile is flat: nearly every function pays for a first touch of cold memory. The wrong guess was that address translation made that dear.

Not built: the batch API inside the logic's round (about 6%, but a slow request would then stall payments), and one stream that carries a whole machine's
journals to a mirror. Commits make about a third of the segments on 32 machines, so that is the next step.
