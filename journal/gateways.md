# Gateways, and where a commit's time goes between machines

**Problem.** On 32 machines, 1,600,000 packets a second were carried with a p99 of 300 to 700 ms, and 400,000 with 240 to 520. The results did not follow
the rate. It was not known whether the hosts or the code were to blame.

**Method.** Throwaway probes added every round, commit, write and payment to histograms in shared memory. Each machine also pinged its neighbour, which
times the tunnel alone. Runs are `release` builds of `remittances.toml`, 16 s each on 32 machines of 8 cores, with one run for each figure. Latencies are
a sender's own, without its API. Hosts took 0 to 59% of a machine's time, in bursts, so the p99s of equal runs differ by up to two times. Medians and counts
are steadier, and only runs within one table are from the same machines.

## Three causes, found in turn

**The data folder was on a loop device.** At 400,000 a mirror's write took 2.0 ms there and 0.5 ms on the machine's own disk, and the median payment 89 ms
against 45. The loop device is there to emulate power loss. Runs for speed now use the disk itself, with the same real syncs.

**The spacing of rounds** was a regression, and [has its own entry](rounds.md#the-sixth-power-was-wrong).

**The tunnel was full.** It is one thread at each end, and was busy for three quarters of the time. A ping took 7.5 ms, and 34 at the p99. Of 917,000 packets
a second between machines, about 620,000 were commits, their answers, and TCP's acknowledgements of those.

## Options

At 1,600,000, with rounds spaced by 200 ms over the root of the inputs.

| | Packets between machines, thousands | Ping, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| Each journal writes to its two mirrors | 917 | 7.5 | 94, 108 | 252, 278 |
| Rounds twice as far apart | 691 | 6.7 | 108, 118 | 275, 653 |
| The own disk and one mirror | 637 | | 112 | 766 |
| Fewer batches to hubs: captures after 8 s, early top-ups after 30 ms | 877 | 6.8 | 119 | 427 |
| Delayed TCP acknowledgements | 902 | | 101 | 250 |
| Nodes at a lower priority, or as batch or idle tasks | 900 to 927 | 6.8 | 90 to 103 | 263 to 635 |
| One mirror on the node's own machine. Not safe, only a bound | 606 | 4.6 | 84 | 563 |
| Both there. Likewise | 298 | 3.5 | 50 | 340 |

So only taking commits out of the tunnel was worth much. Three ways to share one stream were weighed:

| Design | Against it |
|---|---|
| Tunnel each journal's whole TLS connection through a multiplexer | It needs flow control for each stream, or a refill blocks every commit. Its death breaks both of a journal's connections, and heartbeats with them |
| A local process that the mirrors trust to name the journal | It could fence any journal there, or confirm what is not durable |
| **A second, untrusted way for new batches and their acknowledgements** | Two ways can overtake each other |

The last was built. An append names its place in the log, so it can be repeated, and each way begins from what is durable or what it has sent itself. That
leaves no gaps and needs no sequence numbers, buffers or flow control: a gateway that is behind drops parcels. Parcels only append. A new base must stay on the
connection, because a mirror copies its archive from its log by an offset from the base. The gateway holds one mirror's answer for the other's, so a node wakes once.

## What each step gained

| At 1,600,000 | Packets, thousands | Ping, ms | Commit, ms | p50, ms | p99, ms | Cores of the mesh and the tunnels |
|---|---|---|---|---|---|---|
| No gateway | 855 | 7.0 | 16.2 | 100 | 259 | 155 |
| A gateway inside each machine's mirror | 405 | 3.4 | 19.7 | 98 | 293 | 144 |
| And the own disk stands in after 100 ms, not 25 | 400 | 3.0 | 16.8 | 80 | 220 | 139 |
| And the mirror at a nice value of -10 | 409 | 3.4 | 13.2 | 73 | 172 | 141 |
| The gateway as its own process, at the usual priority (other machines) | 390, 413 | 3.8 | 16.0, 17.6 | 89, 90 | 257, 238 | 140 |
| **And both at -10** | 417 | 3.1 | 11.6 | 64 | 180 | 139 |

**The wrong guess** was that halving the ping would halve the commit. By itself the gateway gained nothing in latency: the queue moved from the tunnel to the
mirror's thread, which then took 58% of a core and waited its fair turn behind a hundred lighter processes. A commit passes through that loop four times.
A mirror that may not raise its priority keeps the saving in CPU and packets, and little of that in latency.

A fixed 100 ms before the own disk stands in would slow every real failure of a mirror. So a mirror is late after five times what the quickest usually takes,
between 25 and 100 ms. That cut the stand-ins from 31,000 a second to 19,000 (on other machines), where the fixed 100 ms gave 4,000.

## What failed

| Idea | Result |
|---|---|
| Reno in place of BBR | Commits of 16.7 ms against 16.0 |
| The mirror writes its disk on its own thread, with no hand-over | 5.5 ms against 5.3 at 400,000 |
| Mirrors' rounds of 0.3 or 2 ms in place of 1 | Commits of 16.0 and 19.6 ms, against 13.2 and 16.8 in the runs beside them |
| The gateway passes each answer on at once, and has a short time slice | 8% more CPU, and a p50 of 87 ms against 73 |
| Writing to all three copies at once | At 400,000, commits a fifth quicker for a fifth more CPU, and the same p99 |
| Swapping the nine most robbed machines for new ones | The new ones were robbed as much |

## The first sender

With the tunnel relieved, the first sender's logic was the next limit: 9,200 payments of 21 packets a second filled its thread on a slow machine, and 2% were
refused. Routes took 22% of that thread, cryptography 12%, the allocator 7% and copying 6%. These runs are of 20 s on quiet machines, with the API's time.

| At 1,600,000 | p99, ms | Its thread runs | And waits for a core |
|---|---|---|---|
| As it was | 215 | 70% | 8% |
| A busy class's tree grown again at once, and only 2,000 deliveries a second earn searches | 182 | 76% | 10% |
| And a node that uses a quarter of a core takes a nice value of -5 | 168 | 62% | 6% |

The change to routes saved about a tenth of the mesh's searches and none of that thread's time, so it was left out. The priority was kept, on one run's evidence.

## Sets of machines

Whole drills at 1,600,000, with `dist` builds and the API's time. Steal is the worst machine's, over the run.

| Build | Machines | For, s | Delivered | p99, ms | Steal |
|---|---|---|---|---|---|
| 9591839 | One set | 20 | 100% | 143 | 13% |
| 9591839 | A second and a third, twice each, side by side | 20 | 99.05 to 99.86% | 389 to 696 | 24 to 28% |
| 72d7652 | The same, in turn with it; three of four runs were read | 20 | 99.76 to 99.95% | 344 to 373 | 15 to 22% |
| 72d7652 | The second | 180 | 99.91% | 299 | 11% |
| a5ce796 | The 32 of those two sets that had been robbed least | 180 | 99.62% | 590 | 46% |

Four `release` runs beside the first also passed, with 168 to 215 ms. The alternating runs show that the later build is no worse. Choosing machines by their past
was the wrong guess, for the second time: steal moves. A mean over the run hides its bursts, so even that column explains only part of the spread.

## What binds now

A machine that loses a third of its time to its host cannot carry its share of 1,600,000, and over a tenth of all payments cross it or its mirrors. Nothing moves
a sender off a slow machine. Of the gateway's own time, two thirds is the kernel's, and nearly half of that is waking the nodes.
