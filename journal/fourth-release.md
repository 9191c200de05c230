# The fourth release beside the third

[The manual](../docs/performance.md) has the figures. These are the runs behind them, and 0873548's.
The hour is in [its own entry](bad-hour.md#the-whole-hour), and [so are](full-size-runs.md) the runs on 256 cores, of which the peak was last run at 46e8a313. Long histories are in [retention](retention.md).

## One eighth of the peak

`dist` builds of 0873548 and 8d8b032b, in three alternating pairs on 32 cores, with clean audits. The host took much time from the first two pairs, and little from the third.

| Packets a second | Build | Delivered, % | p50, ms | p99, ms | Mesh, µs a payment |
|---|---|---|---|---|---|
| 200,000 | 0873548 | 100 | 28.2, 23.6, 19.2 | 113, 70, 44 | 1,544, 1,536, 1,504 |
| | 8d8b032b | 100 | 17.7, 18.4, 13.3 | 46, 111, 22 | **1,683, 1,696, 1,599** |
| 700,000 | 0873548 | 99.60, 99.75, 99.78 | 86, 75, 62 | 418, 483, 256 | 606, 625, 616 |
| | 8d8b032b | 100 | 58, 52, 36 | 203, 141, 74 | 608, 616, 619 |
| 900,000 | 0873548 | 95.8, 96.1, 98.1 | 291, 197, 86 | 1,573, not kept, 2,163 | 521, 536, 528 |
| | 8d8b032b | 100 | 83, 57, 42 | 299, 180, not kept | 507, 509, 515 |

The filter that shortened the output dropped any p99 that began with a 9. So the third run at 900,000 had either 90 to 99 ms, or ten times that.

The median wait is 22 to 37% shorter, for 6 to 10% more CPU, where half the wait for no more was wanted. 0873548 passed 700,000 in no run, and this release in all. On another machine, `release` builds of both missed 1,000,000 three times: 81 to 91% delivered, against 92 to 99.6% at aabc55cc.
So the highest passing rate has not doubled. One sender made 49,900, 53,800 and 66,300 payments a second on 0873548, and **44,700, 50,600 and 54,700** now.

## Interfaces

Medians of three alternating runs on a quiet machine, `release` builds, a second. **Most large sizes are 5 to 20% slower than before.**

| | 0873548 | 91b0a39d |
|---|---|---|
| BTP: 1, 256 and 8,192 in flight | 581; 45,296; 118,734 | 710; 38,795; 110,252 |
| ILP over HTTP: 1 and 2,048 | 587; 46,430 | 662; 43,636 |
| A batch: 1 and 2,048 | 317; 38,171 | 310; 35,890 |
| Singly: 1 and 512 | 245; 20,515 | 300; 19,368 |
| Quotes: 1 and 64 | 3,203; 27,367 | 2,788; 25,141 |
| A file: 30 and 70,000 rows | 983; 38,960 | 927; 31,764 |
| Pages of history | 636 | 500 |
| A search through 300,000 | 624,705 | 502,221 |
| A statement of 50,000 | 138,713 | 152,969 |
| 20,000 webhook events | 48,148 | 37,846 |
| Open Payments: 1 and 40 | 63; 298 | 69; 371 |
| A lone payment over four hops, ms | 8.9 | 7.3 |

## Single faults

Simulated, one run each on seeds 101 to 103, with e623d7c5's changes. Earlier drills gave 420 to 780 ms for the limp, and missed the distance and the kill on one seed of three. No drill was repeated.

`tallow sim scenarios/limping-maker.toml --seed N --set traffic.seconds=12` (100 nodes, 50,000 packets/s), plus a `--set` for each item:

| Wall | Items | Result | Target |
|---|---|---|---|
| Distance | `event=[]` `network.wan_ms=[100,250]` `limits.cap_share=1` `limits.cap_in_share=0.5` | 100, 100, 100% | 99.99% |
| The busiest maker limps | none | Median second's p99 **78, 79, 80 ms**; calm 22, 24, 18 | Twice the calm |
| It is killed | `event=[{kind='kill',pick='busiest',at_s=5,for_s=5}]` | Worst second 30, 270, 29 ms | 1.5 s |
| It stalls money | `event=[{kind='hostile',acts=['stall-money'],pick='busiest',at_s=5}]` | 918, 918, 1,024 ms (0, 5, 0 bad) | 1.5 s |
| Starved primaries | `network.standbys="all"` `network.machines=8` `event=[{kind='machine-limp',at_s=5,share=0.3334}]` | The last moved after 1.9, 2.3, 1.7 s; none twice | 3 s |
| Every disk takes 200 ms | `event=[{kind='mirror-disk-slow',count=100,ms=200,at_s=5},{kind='disk-slow',count=100,ms=200,at_s=5}]` | **97.3, 97.1, 97.2%; worst second 10.6, 11.4, 11.7 s** (before those changes: 98.3, 98.2, 96.6%) | Only their own time |
| A hub is down | `network.hubs=8` `event=[{kind='hub-kill',pick='busiest',at_s=1,for_s=8}]` | Told in 1.97, **3.1**, 1.85 s (p99); none in part; others 100% | 2 s; 99.99% |

Overload: a file with
`traffic = { seconds = 12, packets_per_s = 16000, packets_per_payment = [1, 100], retry_s = 1 }`
`network = { nodes = 20, hubs = 1, methods = 4, countries = 4, peers = [2, 12], maker_share = 0.2 }`
and `tallow sim FILE --cores 1 --seed N --set "event=[{at_s=2,kind='surge',times=T,for_s=6}]"`. T=2.8 carries all of 2,140 payments/s; the capacity is about 2,450.

| Times the capacity (T) | Arrive a second | p99 from the accepted try, s | Refusals' p99, s | Well 2 s after |
|---|---|---|---|---|
| 2 (6.5) | 2,296, 2,351, 2,335 | 0.75, 0.79, 0.76 | **0.55, 0.75, 0.56** | Yes |
| 4 (13) | **1,617, 1,860, 1,460** | **3.0, 2.6, 3.3** | **2.5, 1.6, 2.5** | Yes |
| 10 (32.5) | **36, 23, 8: it collapses**, as before those changes | **9.6, 7.3, 12.1** | **6.9, 6.0, 7.7** | **One seed of three** |

Two hubs: `tests/bugs/run.py second-hub-goes-unused` holds (real processes, once, no seed).
