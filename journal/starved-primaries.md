# A primary that is starved, and disks that are slow

**Problem.** A primary with half its CPU had a p99 of up to 7 s, and stayed where it was. With syncs of 200 ms on every disk, 98% of payments were refused.

## Seeing lost time

| Option | Why, or why not |
|---|---|
| The kernel's counts of waiting and of steal | They miss a stopped process, and need a rule for each cause |
| How late rounds begin | A long round, or a pause that pacing chose, looks the same |
| **How late a sleeping thread wakes** | Chosen. It looks about 14 times a second, and closely after a late waking. An idle process does not look |

The standby measures only when it is asked, so both figures are for the same second. The longest pause is left out, so that no single one moves anything.

Drills of 60 nodes at 30,000 packets a second, in which one of eight machines stops for 33 ms in each 100:

| | Primaries moved after, s | p99 of the worst second, ms | Of each of the last five |
|---|---|---|---|
| Before, seed 11 | Never | 291 | 197 to 291 |
| Seed 11 | 1.5 to 1.8 | 1,343 | 103 to 128 |
| Seed 12 | 1.5 to 2.4 | 819 | 128 to 133 |
| Seed 13 | 1.5 to 2.1 | 721 | 99 to 137 |

The builds differ in more than this. A move costs one or two bad seconds, so it pays only if the trouble lasts. A primary that is throttled for its own load looks starved, and its idle standby does not:
it then moves, ever more rarely.

With 40 nodes, seeds 61 to 63 moved their primaries after 1.1 to 2.5 s, and none twice. In one of them a healthy primary also moved while the network was starting: its own bad moment was compared with the standby's calm after it.
So a spell now ends after 0.3 s with no pause, and nothing moves in its first 5 s.

## Slow syncs

A mirror reports syncs of 50 to 500 ms, and two of them count as distance. Simulated with 200 ms on every disk for 10 s of 18, 42% was delivered before. After, seeds 11 to 13 delivered 97.2, 99.0 and 99.4%,
with a p99 of 3.4 to 4.5 s. A journal with no mirrors still takes a slow disk for an overload.

The remaining refusals came from corridors. A slow bundle was taken for a silence, a probe came straight back, and the window began again at four. A wrong first guess blamed the test for a standing queue, and making it relative
changed nothing. Now a slow answer, or a prompt probe, ends such a silence with no new start. The figures above are from before the rule for probes.

A hop also refuses probes in the moment before it learns that its mirrors are slow. One such refusal made the corridor count as busy, and its answers then looked like a queue for 30 s.
With 100 ms on the mirrors of nine nodes, three seeds of six had 80 to 110 bad payments.

| Cure | Bad payments | A surge at a sole relay |
|---|---|---|
| Take a queue that the least window does not drain for a slower route | 12 to 25 | Its p99 swings up to 6 s, from 1.4 |
| **A busy hop counts once it has lasted 0.3 s** | 0 | As before |

With 200 ms on every disk of 60 nodes, seeds 51 to 53 have 5, 22 and 10 bad payments of 4,200, and a p50 of 1.0 s. Nearly all are refused in the first second.
As drills of 40 nodes on a crowded machine, seeds 71 to 73 had 10, 483 and 503. [The node's window](node-window.md#two-more-that-lost) takes slow disks for a queue when the machine is full.

The wait of 0.3 s now applies only while the sender's own commits are slow too. A surge at a sole relay still settled late on one seed of seven, [for other reasons](overload.md#a-surge-at-a-sole-relay).
