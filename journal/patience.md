# Patience by distance, and why three walls were missed

## The problem

[Distance](distance.md), a [limp](lateness.md) and a [stall](late-pieces.md) had improved on the seeds that they were tuned on, and missed on fresh ones. The report now gives each bad payment's commonest refusal, and the simulator's debug log each slow payment's tries. Those showed five causes.

| Cause | Seen as | Change |
|---|---|---|
| One patience for all routes | A sender with a receiver 10 ms away gave up on routes of 370 ms after 150, and crowded onto thin lanes | Three times the quickest trip through the route's farthest node |
| A corridor halved after 0.6 s of refusals | At a distance that is two tries. The queue then stood for 0.5 s, and new payments got `busy` | Twice the try's patience |
| The receiver looked the likeliest staller | Few bundles end there, so each weighs more. No route goes round it, so no copy left | Only relays are suspects. Overdue bundles through one relay count once towards crowding |
| A copy that found no room went back to the staller | 4.5 s for each return | It keeps off that relay until the first piece expires |
| No other way exists | In a grown network, all three ways of some operators passed the busiest maker | None is possible. The scenario key `disjoint_ways` gives a second form, and the first is unchanged |

## Each step

Simulated, on the network of `scenarios/limping-maker.toml`, for 10 s. These are the seeds that it was tuned on. Other work landed between the builds.

| Distance, seed 5 | Delivered, % | Bad |
|---|---|---|
| Before | 99.23 | 134 |
| The first two changes, which were not run apart | 100 | 1 |

| The maker stalls money: the worst second's p99, ms | Seed 4 | 5 | 6 |
|---|---|---|---|
| Before | 1,016 | 13,631 | 14,156 |
| Disjoint ways, the first two changes, and a wider search for the probe | 1,065 | 1,098 | 6,816 |
| And relays as suspects, with a third copy allowed | 9,961 | 983 | 2,130 |
| And keeping off the staller | 983 | | 1,114 |

With disjoint ways, a killed maker's worst second went from 360, 4,194 and 5,243 ms to 324, 150 and 590.

## On fresh seeds

Drills of `release` builds on 10 cores of a crowded machine, one run each. Faults have disjoint ways.

| | Seed 11 | 12 | 13 | Target |
|---|---|---|---|---|
| Distance before, % delivered | 97.60 | 100 | Starved: 10.6 | |
| Distance | **99.26** | 100 | 100 | 99.99 |
| Killed: the worst second, ms | **6,160** | 950 | 631 | 1,500 |
| Stalls money | **16,646** | 1,327 | 1,491 | 1,500 |

**Seed 11 misses all three.** At a distance every bad payment was one sender's, which orders a fifth of the traffic. Its other peers carry little, so they take little at once, and it has one wide lane. Its refusals became waits: the worst second's p99 there rose from 1.3 to 10 s. The same sender is the likely cause under the faults.

**The limp is still missed.** On seeds 4 and 5, from 2 s on, the p99 was 270 to 549 ms in periods of 100 ms, and 221 to 520 in periods of 1 s. The calm p99 was about 120 to 180. In the simulator it is about twice the calm one.

## Wrong guesses

- **That these changes cost three points under overload.** Delivery on one core fell from 69 to 66%. With four of them switched off in the same build it was no better.
- **That the search was at fault on seeds 5 and 6.** It offered every route that there was.

## Left

One overdue bundle can still make a light sender think the mesh crowded, which puts off its copy by 150 to 300 ms. A sender whose wide lane is full tries thin ones that its own bundles have filled, and pays a round trip for each refusal.
