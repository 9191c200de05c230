# Runs at full size

## Questions

One machine of 32 cores cannot hold 10,000 busy nodes: 3,500 collapsed on 14 cores. So these need 32 machines of 8 cores, which is the size that the scenarios name.

1. Are 10,000 nodes ready in 30 s from a cold start, and what then limits `ten-thousand.toml`? The first seconds' p99 of 10 s on 0873548 was never reproduced on one machine.
2. What is bad in `bad-hour.toml` at full size? Its form of 100 nodes passed even on 0873548's logic, so it shows nothing.
3. Do marks and the quicker rounds halve the wait of `remittances-peak.toml` when commits cross a real network?
4. The peak then refused 3.5%. Was that the code or the machines? One eighth of it on one machine shows no loss against 0873548, so both must run in turn on the same 32.
5. What is bad in the bad hour at full size while there is CPU to spare, at a fifth of its rate? And what do its 20,000 processes cost when idle?
6. Once heartbeats go through the gateways, is the network between machines still full, and what limits both scenarios of 10,000 nodes next? One machine has no such network.
7. What do the last nodes of a start wait for, and does the node's new window end the refusals on machines that lose time to their hosts? Does it bound the busiest sender's wait at the peak?
8. Once the start's first seconds are over, what is bad at full size, through a shift and the loss of a machine with 300 primaries? The smaller forms lose at most 24 at once.
9. Does a hub of 10,000 members now take over without a storm of calls, and do the quicker swaps of mirrors help or harm? No smaller network has such a hub.
10. Does `bad-hour-whole.toml` end with a clean audit through its first lost machine, what is bad in it, and where does its time go? It needs 6,000 processes and 19,000 whole remittances a second, and one machine of 32 cores carries a fifth of that.
    Short runs of it without events, and of `ten-thousand.toml`, on the same machines tell the faults' share from the distance's and the size's. [They have a page of their own](where-the-time-goes.md).

## Runs

One run each, of `release` builds, on two sets of machines. No run had 0873548 beside it, and sets differ by up to two times, so none of these is a comparison.

| Scenario | Build | Ready, s | Delivered | p50, p99 | Mesh, µs a payment | Audit |
|---|---|---|---|---|---|---|
| `ten-thousand.toml`, 25 s | The [new routes](size.md), before marks | 54 | 92.6% | 336 ms, 4.7 s | 7,036 | Clean |
| `bad-hour.toml`, 60 s | Those with marks and second copies | 88 | 16% | 7.0 s, 98 s | 54,267 | **Failed** |
| `bad-hour.toml`, 40 s | 36b49651 | 94 | 51% | 4.1 s, 58 s | 15,486 | Clean, of 98% of the witnesses |
| `remittances-peak.toml`, 20 s | 36b49651 | 13 | 96.5% | 141 ms, 1.8 s | 1,441 | Clean |

All four miss. 0873548 once took 140 s to start 10,000 nodes, and once carried the peak whole with a p99 of 283 ms, as a `dist` build on other machines. **So the peak may have become worse.**

- In the first run every refusal was `busy`, mostly at senders on five of the machines.
- The bad hour had 902,898 and 689,952 bad payments in a million. Its first run collapsed in the first second of traffic.
  The one machine that was sampled ran 650 processes, had 6% of its CPU idle, and took 100,000 TCP segments a second. Its virtual network used 1.5 of the 8 cores.
  The cost of light nodes and their standbys must fall before any fault can be studied at this size.
- The failed audit showed books one payment behind their witnesses. The drill read books after 30 s whether or not money still moved.
  `scale/drill-audits-moving-money` gives the same violations, and the drill now stops payments first. That run's records were not kept, so the match is by kind.

### The peak, in turn with 0873548

Three runs each of 20 s, `release` builds, on a third set of machines that lacks AVX-512. The machines were given back before one had handed over its records, so these count 31 of 32 and have no CPU figure.

| Build | Delivered, % | p50, ms | p99, s |
|---|---|---|---|
| 0873548 | 99.39, 99.93, 100.00 | 130, 108, 124 | 23, 19, 14 |
| fca0f0de | 99.92, 99.91, 99.89 | 108, 99, 94 | 23, 22, 17 |

So the machines were most of it, though the p99 is no better. In the last run, 141,865 of the 143,470 bad payments were the busiest sender's, which orders 8,800 a second. Most machines were 30% idle.

### The bad hour at a fifth of its rate

On those machines fca0f0de was ready in 137 s, and had 93,070 bad payments in a million, 363 needless takeovers and 1,581 swaps of a mirror. A fifth of the CPU was idle. **The first guess, CPU, was only half right:**
with no payments at all, a machine sent 55,000 TCP segments a second and received 45,000, and its virtual network was as busy as under load. Idle processes took 1.6 of its 8 cores.

The audit, which lacked one machine, reported 107 violations at about a dozen nodes. Their standbys probably served from that machine, so that half of each witness is missing.

### With heartbeats through the gateways

One run each of 50f261e1, on a fourth set. Its hosts took up to half of some machines' time. The lab now plans one mirror for each machine, where it planned five, which lowers the CPU too.

| Scenario | Ready, s | Delivered | Bad in a million | p50, p99 | Mesh, µs a payment | Audit |
|---|---|---|---|---|---|---|
| `ten-thousand.toml`, 25 s | 67 | 86.0% | 168,943 | 381 ms, 14 s | 8,261 | Clean |
| `bad-hour.toml`, 40 s at a fifth of its rate | 104 | 96.7% | 65,596 | 655 ms, 18 s | 28,984 | Clean, of 98% of the witnesses |

An idle machine sent 5,000 packets a second to the others and 8,000 to itself, where both together had been 55,000, and its processes took 0.7 cores. Needless takeovers fell to 10.
Most bad payments were two fixed refusals, for an overloaded machine and a journal that is behind. Both starts ended with 20 to 35 s in which the machines were nearly idle.

### With the node's window, and a quicker start

One run each, on a fifth set, whose hosts also took up to half of some machines' time. Every audit was clean. Only the two runs of the peak compare with each other.

| Scenario | Build | Ready, s | Delivered | Bad in a million | p50, p99 | Mesh, µs a payment |
|---|---|---|---|---|---|---|
| `ten-thousand.toml`, 25 s | 46e8a313 | 43 | 100% | 0 | 114 ms, 737 ms | 6,146 |
| `bad-hour.toml`, 40 s at a fifth of its rate | 46e8a313 | 69 | 99.85% | 11,901 | 438 ms, 8.0 s | 27,012 |
| `remittances-peak.toml`, 20 s | 46e8a313 | 11 | 99.95% | 503 | 79 ms, 299 ms | 1,321 |
| The same | 0873548 | 8 | 100% | | 76 ms, 274 ms | 1,173 |

All still miss. **At the peak nothing has been gained,** and a payment takes 13% more CPU. Its refusals were all in the first three seconds, at the two busiest senders.
The bad hour's audit saw 96% of the witnesses. Most of its bad payments were in the first 12 s, and lacked credit or a live price. 232 primaries handed over for want of CPU, and 71 takeovers were needless. It lost no machine in those 40 s.

### Through a shift and a lost machine

One run of 7ee4699c for 335 s at a fifth of the rate, on a sixth set, with 30% of the CPU idle. It delivered 99.82%, and had 15,290 bad payments in a million. The audit was clean, of 85% of the witnesses.

| Seconds | Bad payments | What was wrong |
|---|---|---|
| 0 to 20 | 2,402 | The dollar's hub and its machine's mirror restarted |
| 20 to 295 | About 1,500, or 1,450 in a million | Restarts and the limp. The shift at 150 s does not show |
| 295 to 335 | 15,402 | The lost machine had the busiest sender. Its standby served after 1.8 s, but its payments were late for 27 s |

The logs showed what no smaller run could. **A standby kept only 4,096 watchers, and the dollar's hub has 10,000 members.** They evicted each other for the whole run, in 5,000 failed calls a second.
That used up the standby's handshakes, so at a takeover most members had no watch, and none could get in quickly.

| Option | |
|---|---|
| Only keep more watchers | A takeover still needs 10,000 handshakes, of which 4,000 may come at once and then 1,000 a second |
| Allow more handshakes | That limit is what keeps strangers from stalling a hub |
| **Keep more watchers, and make the watch the connection** | No handshake, and two round trips fewer at any takeover |

### With watches that become connections

One run each of 686d031f, on a seventh set. The bad hour had the same seed, length and rate as above. The machines differ, and senders and spares changed too, so the gain is not that change's alone.

| Scenario | Ready, s | Delivered | Bad in a million | p50, p99 | Mesh, µs a payment | Audit |
|---|---|---|---|---|---|---|
| `bad-hour.toml` | 74 | 99.96% | 3,384 | 393 ms, 4.4 s | 24,576 | Clean, of 84% of the witnesses |
| `ten-thousand.toml`, 20 s | 35 | 99.98% | 164 | 95 ms, 778 ms | 6,042 | Clean |

Both still miss. The three periods above had 1,041, 1,254 and 1,989 bad payments, most for want of credit or of a live price. Drift fell from 49,786 USD to 2,129. There were 4,808 swaps of a mirror, against 5,424, and 195 needless takeovers, against 142.
