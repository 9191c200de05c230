# One signal for a slow hop

## The problem

A maker that stood still for two thirds of the time kept nearly all its traffic, and the p99 went from 110 ms to between 400 and 750. A search knew no delay. Blame began at 500 ms, and each prompt delivery or probe forgave a quarter of it.

## Why pauses of 67 ms gave 600 ms

It was no refusal: 98% of the payments needed one try. Nor was it pacing: under `strace` the node hardly rested.
Each time that it woke, it found 100 ms of input on 60 to 90 sockets. That round took 15 to 35 ms, though only about 8 ms of CPU, probably because each write wakes a peer that takes its core. So it made about one round in each period.
A payment then needed four rounds of a relay, one for each frame and one for each commit, which makes 400 ms, and two more if it just missed one. In the simulator, where a round takes only its CPU, the same fault gave 120 to 150 ms.

## The design

[Routes](../docs/internals/sending.md#lateness) has the rule. It replaces the blame for slow deliveries.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who measures | Each sender | Neighbours see every pause, but not a hop that stalls only money, and cannot tell whether there is another way. Not built |
| What is timed | Only money | A probe waits for no commit, and a staller passes it |
| Against what | The sender's mean and two mean deviations | A fixed threshold is blind on a LAN, or blames distance |
| Averages | By time | By count, a busy sender takes the fault for the usual within 30 ms |

## Overload

When everything is late, the first version put a toll on every node that it used, and so preferred long routes that it had not tried. This is 50 simulated nodes on one core at three times their load, over five seeds.

| | Delivered, % | Hops |
|---|---|---|
| No lateness and no [copies](late-pieces.md) | 62.6 to 64.4 | 1.91 to 2.02 |
| Lateness alone | 56.3 to 58.9 | 2.02 to 2.15 |
| Both | 52.9 to 55.5 | 2.01 to 2.16 |
| Both, with delays scaled by the quicker of the last few | 54.4 to 55.4 | 2.04 to 2.17 |
| **Both, less the lateness of the paths that avoid the slowest node** | 60.1 to 63.8 | 1.91 to 2.03 |

Scaling came too late: an overload begins with bundles that are overdue, before any is delivered, and their tolls last. Leaving overdue bundles out of the common lateness failed in the same way. A node whose own window is congested now also times nobody.

## On fresh seeds

The design was tuned on seeds 1 to 3. These are drills of `scenarios/limping-maker.toml` on seeds 4, 5 and 6: one run each, of `release` builds on 6 cores, old and new alternately. The calm p99 was 89 to 140 ms.
In the old runs a limping node's own payments count too, and the new runs of seeds 4 and 6 waited more for their host's CPUs.

| p99, ms | Before | With lateness and copies | Target |
|---|---|---|---|
| Limps in periods of 100 ms: the median second | 606, 614, 631 | 520, 422, 778 | About 220 |
| Of 1 s | 737, 729, 721 | 471, 422, 745 | The same |
| Killed for 5 s: that second | 4,588, 4,588, 4,588 | 426, 240, 479 | 1,500 |
| The worst second | 4,588, 4,588, 5,833 | 721, 4,129, 5,505 | 1,500 |
| Stalls money: the whole run | 4,719, 5,112, 13,894 | 868, 1,556, 13,894 | |
| The worst second | 9,175, 14,811, 18,874 | 3,473, 14,287, 18,874 | 1,500 |

**So the targets are missed on fresh seeds.** On seed 1, on 10 cores, the median seconds of the two limps were 254 and 244 ms against a calm 113, and a staller's worst was 365.

The simulator shows why, in samples of the slow payments. On seeds 5 and 6, every route that a few operators tried passed the busiest maker, so they seem to have no other. On seed 4 a large receiver's other lanes run out of credit, and its payments go back to the slow one.
Limits that follow the cheapest routes leave no room on the second best. No choice of route mends that. It takes a standby for the maker, or spare room that operators are told to keep.
