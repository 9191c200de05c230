# Getting to 800,000 packets a second

All runs are `tallow drill` of the peak scenario (3,000 nodes, 25 hubs, 800,000 packets/s) on 32 virtual machines of 8 cores unless
noted, one run each of 10 to 25 s. The machines shared their hosts with others and came in two speeds, so differences of under a
third in p99 mean little.

## What binds

Traffic between these machines passes through a tunnel in user space, which took 1.5 to 2 cores of each machine whatever the
load. Its round trip rose from 3 ms to about 10 ms as segments were added. A payment crosses 2.8 links and waits for 4.8
commits, one after another, so latency was nearly all round trips to mirrors. Packets themselves were never the cost.

| Step | Delivered | p50, ms | p99, ms |
|---|---|---|---|
| The baseline's design, on a quarter of the scale: 750 nodes, 200,000/s, 16 machines of 4 cores | 95.1% | 168 | 713 |
| The same code on 32 machines of 8 cores, with rounds of up to 8 ms | 98.1% | 188 | 496 |
| With rounds of up to 3 ms | 99.7% | 168 | 410 |
| Commits pipelined, mimalloc, a country's nodes on one machine, mirrors on the next two | 98.1% | 79 | 455 |
| Checkpoints in pieces | 99.6% | 88 | 332 |
| Own payments refused only for a lasting backlog | 100% | 82 | 442 |
| Intake of at most 2 ms a round; less work for each payment at its sender | 100% | 89 | 231 |

- **Eight cores beat four.** The guess had been that many small machines win, since ceilings are for each machine. But the tunnel's
  fixed cost left a 4-core machine little more than two.
- **Placement** was worth a third of the median: 76 ms against 109 ms with nodes dealt round the machines by load alone, in
  neighbouring runs of one binary. It keeps many links between a node and its makers on one machine. Mirrors are always elsewhere.
  The scattered placement is in the baseline.
- **The tail was one node.** The first sender originates 11.7% of all payments, so it alone sets the p99. Its logic thread was 80 to
  90% busy, at about 50 µs a payment. Its profile was flat: allocation 10%, route search 10%, STREAM keys and sealing 15%, the
  history's index 7%, the drill's witness 8%, interrupts and scheduling 13%.
- **What fixed it was not speed.** A stall of 50 ms left a backlog, the next round swallowed it and took 50 ms itself, and a payment
  needs four rounds at its sender. Capping each round's intake made a backlog cost its length once. The savings in the same step (a
  filter before the index, cached exchange keys) moved that thread only from 81% to 79% busy.

## Tried, and no better

| Idea | Result |
|---|---|
| Own disk and one mirror, not both mirrors | Half the mirror segments and p50 71 against 82 ms, but half a core more on each machine, and p99 389 against 442 with 0.06% refused. On 4-core machines p99 was 860 against 496 |
| `SCHED_BATCH` for every process | p99 422 against 426 |
| Priority for mirrors and the busiest nodes | p99 496 against 426 |

## Fixed against adaptive rounds, and three mirrors

These five ran back to back, at a time when other tenants took up to 0.8 of a core from some machines. The variants were chosen with
`longest_round_ms` and the two constants in `pace.rs`.

| Rounds | Delivered | p50, ms | p99, ms | CPU a hop, µs |
|---|---|---|---|---|
| **Adaptive: immediate up to 5% of the time, then spaced up to 5 ms** | 100% | 133 | 606 | 59.3 |
| Fixed at 5 ms | 99.0% | 143 | 1,024 | 59.7 |
| Never spaced | 99.7% | 148 | 1,049 | 60.6 |
| Adaptive, up to 10 ms | 95.1% | 139 | 1,327 | 58.0 |
| Adaptive, with three mirrors | 100% | 152 | 496 | 59.1 |

Spacing rounds saves little CPU here, against the expectation that it would be the main lever. Traffic is spread over 30,000 links, so
a segment carried under two frames with rounds of 3 ms and of 8 ms alike. Adaptive stays, because fixed rounds add their whole length to every
step of an idle mesh. Rounds of 10 ms starved the busiest sender, which showed a bug: a node slept between rounds even with requests
left over, so it could spend only 2 ms in each on them. It no longer does, and the table was not run again.

A third mirror sent 48% more bytes to mirrors and added 14% to the median. Its p99 was within the noise.

## The backlog after an outage

With 500 nodes down for 5 s, which took out every maker, about 240,000 payments waited. For 8 s after the restart, up to 30% of new
payments were refused as busy.

The first guess was a storm of retries, so retries now have to be earned. That changed nothing (92.5% delivered against 91.1% over 22 s).
The second was a storm of price fetches. Counting frames by kind showed what it is: 20 to 80 MB of route tables for each machine in the
first 2 s, and then the backlog draining at three times the normal rate, which is all that the mesh can carry. The cure came with the next problem.

## Collapse under overload

A surge from 600,000 to 1,800,000 packets/s for 15 s **never ended**: delivery fell to 150,000/s and stayed there, with p99 near a
minute, in two runs. Senders refused new payments only when their own journals were behind, but the jam was at the makers. So they
took on some two million payments, and one try for each every 4 s was enough to keep the makers jammed. Taking away a node's earned
retries at a busy answer did not help, and was removed.

The backlog must not form. While a balance's payments meet busy hops, each delivery pays for 1.25 tries, retries first, and a new
payment with nothing left is refused at once (`payments/throttle.rs`). That settles where a fifth of tries fail. It is kept for each
balance, so a customer who pays a receiver that always says "busy" slows only itself.

The same surge then carried 670,000 to 880,000/s with p99 under 2 s, failed no payment that it had accepted, and was back above 97%
in the second second after it. The largest node took 81 MiB, against 405.

## What the throttle cost

When five machines lost power, it refused up to 75% of new payments, since tries towards nodes that were down spent the credit of
balances that also paid healthy ones. With one machine gone for good, delivery among the others fell to 82% in 20 s.
[Outages](outages.md) has the causes, and the window that replaced this throttle.

At this point one run of 25 s had met every condition, and no other. The full 300 s gave 96.9% with a p99 of 623 ms.
[The tail](tail.md) goes on from there.
