# The figures of the first release

All of this was measured up to commit 6e2f396, with small payments and with limits sized from knowledge of the traffic. The current figures are in
[Performance](../docs/performance.md).

## Several machines

These are drills of 3,000 nodes, 25 hubs, 30 methods and 40 countries, on default settings: real syncs, and two mirrors on
other machines. Each virtual machine has 8 AMD EPYC cores and 32 GiB, and they come in two speeds. They talk through a tunnel in
user space, which takes about two cores of each. A packet crosses 2.8 links on average. Each row is one run, and every audit is
clean.

```sh
tallow drill SCENARIO --rate 800000 --seconds 30 --hosts a,b,c --index 0 --dir /data/run --record 0.record
tallow merge *.record --report report.json
```

![Latency against load, and the share fulfilled in each second of a power loss](first-release.png)

The left plot has the rows of 256 cores below, so its first three points are from other machines than the last two.

### Steady load

The target is 800,000 packets a second on 256 cores, with 99.9% fulfilled and a p99 of 250 ms. It is met, **with little room on slow
machines**. Five sets of machines gave these p99s for that load, in runs of 15 to 300 s on 6ca4b6b and later commits: 178 to 207, 203, 199
to 221, 238 to 248, and 258 to 303 ms. The last set misses, on old and new code alike. The upper figures of the second, third and last are
from builds with probes.

| Cores | Offered a second | For, s | Fulfilled | p50 ms | p99 ms | Commit |
|---|---|---|---|---|---|---|
| **256** | **800,000** | **300** | **100%** | **120** | **248** | f5dcde8 |
| 256 | 800,000, on another seed | 30 | 100% | 126 | 238 | f5dcde8 |
| 256 | The same, on the same machines | 30 | 100% | 126 | 246 | f97b89f |
| 256 | 1,000,000 | 20 | 100% | 133 | 240 | f5dcde8 |
| 256 | 200,000 | 15 | 100% | 56 | 100 | 6ca4b6b |
| 256 | 400,000 | 15 | 100% | 78 | 130 | 6ca4b6b |
| 256 | 600,000 | 15 | 100% | 92 | 160 | 6ca4b6b |
| 128 | 250,000 | 20 | 100% | 104 | 227 | f5dcde8 |
| 128 | 300,000 | 20 | 100% | 112 | 249.9 | f5dcde8 |
| 128 | 350,000 | 20 | 100% | 145 | 328, a miss | f5dcde8 |
| 128 | 400,000 | 20 | 100% | 160 | 365, a miss | f5dcde8 |
| 160 | 400,000 | 20 | 100% | 95 | 162 | 6ca4b6b |
| 512 | 1,400,000 | 20 | 100% | 103 | 199 | f5dcde8 |
| 512 | 1,620,000 | 20 | 99.96% | 111 | 459, a miss | f5dcde8 |
| 512 | 1,700,000 | 20 | 99.67%, a miss | 118 | 614, a miss | f5dcde8 |
| 512 | 2,000,000 | 20 | 99.70%, a miss | 124 | 721, a miss | f5dcde8 |

The highest rate tried on 256 cores, 1,000,000, passes. Of the sizes tried, the fewest cores that carry 400,000 are 160.

So a core carries 2,300 a second with 16 machines, 3,900 with 32 and 2,700 with 64. The last step falls by 30%, which **misses** the
target of 20%. With 64 machines, two fifths of the CPU is idle, and only one sender is served under 99%. At 1,700,000 the busiest
sends about 200,000 packets a second, which fills its one logic thread. The [journal](tail.md#what-binds-now) has the profiles.

**Distance.** On 32 machines in four regions, with real round trips of 100 to 250 ms between regions and the same `wan_ms` inside
them, 400,000 a second for 120 s were all fulfilled, with a p50 of 270 ms and a p99 of 680. That is `--regions 4`, at commit f5dcde8.

### Failures under load

These are on 256 cores at commit f5dcde8, at 400,000 packets a second, unless they say otherwise. After an outage, the target is 95%
within 5 s of the last restart and 99.9% within 30 s. With a machine lost, it is 99% of the payments that neither start nor end on
it, with a p99 of 1 s.

| Failure | Result |
|---|---|
| The busiest hub is killed for 10 s and 500 nodes for 5 s, with unsynced writes dropped by the drill | 99.98% over 70 s, and 99.3% in the worst second. The worst loss is 0.19 of its bound. Drift is 35,200 USD |
| Six machines lose power for 6 s, with eight hubs and about 600 nodes | 99.5% over 50 s, and 95.7% in the worst second. 100% from 6 s after the processes start again. The worst loss is 0.09 of its bound. Drift is 14,160 USD |
| The same machines stay down for 11 s | 99.4% over 55 s, and 96.5% in the worst second. 100% from 6 s after. The worst loss is 0.09 of its bound. Drift is 12,564 USD |
| A machine with no hub is destroyed for good (f97b89f) | 99.2% or more in each of the next 40 s, with a p99 of at most 160 ms |
| A machine with two hubs is destroyed for good | 100% for 8 s. Then the holds at those hubs run dry: 87% after 40 s, with a p99 of 33 s. This **misses**. Payments with no end in those hubs' methods were all fulfilled, but their p99 of 3.4 s **misses** too |
| `scenarios/surge.toml`: 600,000 a second triples for 15 s | It carries 1,680,000 to 1,800,000 a second and refuses the rest, with a p99 of up to 2 s. 97% in the next second, then 100% |
| Of six machines with 300 nodes at 60,000 a second, one with two hubs is destroyed, and comes back with an empty disk 35 s later (f97b89f) | 99.0% over 170 s. Its journals are restored from their mirrors, and nothing acknowledged is lost or paid twice. The worst loss is 0.04 of its bound |

After a power loss, the payments that waited take up to 29 s. On slower machines, or after a longer outage, a few run out of time. The
[journal](power-loss.md) has those runs.

## One machine

All figures from here on are from a 32-CPU AMD EPYC virtual machine with 125 GiB and ext4, which ran nothing else unless
that is said. Its host had other tenants. Settings are the defaults: real syncs, and two mirrors for each journal.

```sh
cargo build --release --bin tallow --example load --example one_node --example history
```

### 300 nodes at 200,000 packets a second

`tallow drill` with 300 nodes, 8 hubs, 30 methods and 12 countries, for 30 s. The target is 99.9% fulfilled with a p99 of
250 ms. The runs alternated with the [baseline](baseline.md), and every audit is clean.

| Commit | Fulfilled | p50 ms | p99 ms | CPU µs a hop |
|---|---|---|---|---|
| f5dcde8 | 100%, 100%, 100% | 74, 74, 75 | 120, 117, 126 | 51, 51, 51 |
| The baseline | 99.6%, 99.3%, 99.8% | 121, 125, 148 | 680, 705, 1,344 | 60, 60, 60 |

### Faults and size

One `tallow drill` of each, at commit f5dcde8. Every audit is clean.

| Scenario | Nodes | Fulfilled a second | Share | p50 ms | p99 ms | Drift, USD |
|---|---|---|---|---|---|---|
| Lost disks | 80 | 4,846 | 100% | 6 | 29 | 1 |
| A hub outage, with nodes killed | 300 | 39,014 | 100% | 51 | 5,177 | 2,302 |
| Hostile peers | 300 | 17,769 | 99.998% | 47 | 4,588 | 0 |
| False prices, stalled feeds and a jump | 300 | 18,283 | 99.997% | 23 | 52 | 0 |
| Accounts that run short | 300 | 19,925 | 100% | 32 | 143 | 0 |
| Full size, lightly loaded | 3,000 | 3,996 | 100% | 11 | 33 | 0 |

On a busy machine, lost disks drift [a few hundred USD](funding.md). [Funding](funding.md) has the fairness and the longest wait on a short account.

The 3,056 processes at full size are ready in 24.8 s. The median node has 19.2 MiB resident, where the target is 20. Of that,
7.8 MiB is the node's own, and the rest is shared with the other processes. It depends on the [order of the code](memory.md), which was
last recorded a few commits earlier.

## One node

`target/release/examples/one_node scenarios/one-node.toml --packets 6 --in-flight 64 --seconds 10` gives a maker with 200 peers one CPU
for all its threads. Its mirrors run on other CPUs. The peers pay each other through it in payments of a usual size, five in six with a
swap. The target is 500,000. These are at commit 9202932, and each run gives two figures of 5 s.

| Machine idle before the run | Durable forwards a second | p50 ms | p99 ms | Memory, MiB |
|---|---|---|---|---|
| 94% | 645,000, 758,000 | 113, 99 | 217, 144 | 93, 79 |
| 81% | 565,000, 727,000 | 132, 100 | 236, 167 | 89, 83 |
| 81% | 690,000, 627,000 | 104, 118 | 219, 182 | 90, 87 |
| 56% | 427,000, 518,000 | 170, 144 | 338, 226 | 76, 75 |

On a busier machine the load itself is starved, and the rate is lower still. The [journal](one-core.md) has those runs and the profile.

**Overload.** With a witness beside it, on a busy machine, a sole relay carries 200,000 to 300,000 a second. Offered 700,000 in
`tallow drill scenarios/one-node.toml --rate 700000 --seconds 25`, it carried 272,000 and 224,000 in two runs at commit f97b89f, with
no drift. When a whole mesh shares six cores and is offered twice its rate, 60 or 150 nodes keep that rate, but 300 nodes **miss** 90% of it
in two runs of five. The [journal](overload.md#where-it-stands) has those runs.

### Restarts

The same program with `--packets 150 --in-flight 3 --restart-after 1000000,100000000` kills the node under full load, and
starts it again on its one CPU. The target is an answer within 1 s. Each row is one run, on a busy machine.

| Commit | After a million packets, ms | After a hundred million, ms | Disk, MiB | Memory, MiB |
|---|---|---|---|---|
| 6b2d9a9 | 354 | 341 | 82 to 92 | 87 to 141 |
| 632fe56 | 414 | 630 | 96 to 97 | 68 to 100 |

## Interfaces

`(cd tests/interop && npm ci) && BENCH_SECONDS=2 node tests/interop/bench.js`, at commit 0c1a086. There are three
alternating runs of 2 s. Latency and CPU are those of the median run, and CPU includes the node's mirrors. Nothing failed.

### Packets

One node or connector stands between one sender and one receiver, with 64 data bytes to a packet. Tallow commits every
Fulfill. `ilp-connector` keeps its balances in memory.

| | In flight | Each run, a second | p50 ms | p99 ms | CPU µs each |
|---|---|---|---|---|---|
| BTP, Tallow | 1 | 246 / 337 / 215 | 4.0 | 7.8 | 892 |
| | 256 | 19,346 / 19,130 / 20,411 | 12.2 | 15.2 | 13 |
| | 8,192 | 199,343 / 181,239 / 205,463 | 40.7 | 81.3 | 7 |
| BTP, `ilp-connector` | 1 | 1,279 / 1,702 / 1,842 | 0.6 | 1.0 | 458 |
| | 256 | 7,148 / 7,502 / 8,294 | 33.0 | 58.8 | 162 |
| | 1,024 | 7,194 / 6,985 / 7,739 | 138.6 | 166.8 | 199 |
| HTTP in and BTP out, Tallow | 1 | 315 / 270 / 272 | 3.5 | 5.8 | 786 |
| | 2,048 | 47,315 / 46,521 / 50,948 | 33.2 | 231.4 | 49 |

Tallow needs thousands of packets in flight for its best rate, since each waits for a commit, and with one in flight it is the slower.

At commit 1021372, with a cheaper load generator, three such runs of BTP carried 318,691, 346,892 and 273,676 a second, against 9,292, 8,147
and 6,211 for `ilp-connector`. The medians are 39 times apart, where the target is 20. ILP over HTTP carried 74,525, 76,696 and 89,476, where
the target is 50,000. All of that gain over the table is the generator's.

### Payments and quotes

Payments of one packet cross three nodes and a conversion. CPU is the sender's.

| | In flight | Each run, a second | p50 ms | p99 ms | CPU µs each |
|---|---|---|---|---|---|
| Payments, singly | 1 | 188 / 186 / 167 | 5.2 | 9.4 | 1,070 |
| | 512 | 13,393 / 13,433 / 13,390 | 35.5 | 67.4 | 89 |
| Payments, in a batch | 1 | 153 / 165 / 149 | 6.3 | 11.1 | 1,275 |
| | 2,048 | 30,277 / 31,150 / 30,458 | 68.2 | 84.8 | 29 |
| Quotes | 1 | 1,257 / 1,163 / 1,167 | 0.45 | 2.6 | 137 |
| | 64 | 29,230 / 27,857 / 24,080 | 2.1 | 5.2 | 30 |
| Pages of 100, among the payments above | 1 | 852 / 849 / 692 | 1.1 | 1.7 | 760 |

Among ten million entries, the history's index reads a page of 100 in 0.27 ms and finds a key in 2.9 µs, without HTTP and
with its files in the page cache. That is one run of `target/release/examples/history /var/tmp 10000000` at commit 878d66b.

[Timings of single parts](part-timings.md) has the times of the console and the metrics.

### At rest

On five nodes in a line, a lone payment over 4 hops has a p50 of 6.9, 6.8 and 6.5 ms in three runs of 100, and the slowest
took 15.5 ms. A node with two peers and its two mirrors together use 0.056% of a core over 10 s.
