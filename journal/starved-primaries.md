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

## Slow syncs

A mirror reports syncs of 50 to 500 ms, and two of them count as distance. Simulated with 200 ms on every disk for 10 s of 18, 42% was delivered before. After, seeds 11 to 13 delivered 97.2, 99.0 and 99.4%,
with a p99 of 3.4 to 4.5 s. A journal with no mirrors still takes a slow disk for an overload.

The remaining refusals came from corridors. A slow bundle was taken for a silence, a probe came straight back, and the window began again at four. A wrong first guess blamed the test for a standing queue, and making it relative
changed nothing. Now a slow answer, or a prompt probe, ends such a silence with no new start. The figures above are from before the rule for probes.
