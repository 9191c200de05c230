# A mesh that is short of cores

**Problem.** When all nodes shared too few cores, throughput collapsed for as long as the overload lasted. [Earlier work](outages.md#a-long-overload)
had looked for the cause in the throttle. Most of it was in the spacing of rounds.

**Method.** Drills were confined to 6 cores of a 32-core machine. Throwaway probes counted each node's tries, answers, rounds and
waits twice a second. Others used the remaining cores and the disk, and now and then these six. The same probe build and surge gave
from 36,000 to 66,000 packets a second, so only large differences mean anything. Each figure is one run.

## What the traces showed

| In a collapse | |
|---|---|
| 300 nodes | Node threads waited 9 ms for each turn on a core. A mirror needs 0.12 of a core and got 0.05, so every commit was late |
| | The nodes ran about 20,000 rounds a second, however little was delivered |
| | A busy answer sends a payment to other makers, so price fetches rose from about 150 a second to over 2,000 |
| 60 nodes | 70,000 payments were taken on before the throttles closed. Deliveries then nearly recovered, and the backlog took 8 s |
| | The API threads took 24% of the CPU and the drill's load generator 16%, with over half of the payments refused |

No function of a node took over 3% at 300 nodes, searches and the witness included. Pings and top-ups did not show in the profile.
The generator is starved like any other thread: once it gave the first sender nothing for 6 s.

## Rounds

A process spaced its rounds once they took 2% of its time. With 50 processes to a core, that is the whole core. There was a rule
for a process that waits for a core, but it measured the wait by how late its pauses ended, and quiet processes never paused.

| 300 nodes, probe builds, the generator at a raised priority | Offered in the surge | Delivered, thousands a second |
|---|---|---|
| As it was, with a draft of the throttle below | 60,000 | 9 |
| All rounds 20 ms apart; 40 ms apart | 60,000 | 20; 49 |
| Spacing of 8 or 16 times the wait, however light the round | 60,000 | 36, 35 |
| The same with the wait from `schedstat` | 60,000 | 21, 27 |
| 32 times the wait beyond 0.5 ms, under many settings of the throttle | 120,000 | 11 to 66 |
| **The same, and a nap of 0.1 ms to measure the wait** | 120,000 | 63, 63 |

The throttle was long tuned against the fifth row. Its spread was taken for noise, but in a bad run two thirds of the nodes
turned out to have a wait of nothing, or an old one. An average over all rounds had hidden that.

A longest spacing of 60 ms in place of 40 gave 167, 132 and 130 against 112, 136 and 141 at 150 nodes. That is within the noise, and two such rounds
are nearly the lag at which a hop refuses, so it stays at 40.

The price is latency on a full machine: at the rates below, p50 is 200 ms or more. On 32 machines at 800,000 a second, p50 was 105 ms and p99 203, as before.

## The throttle

Busy answers from a few nodes closed a sender's window to every corridor. Delay tells the two cases apart: in an overload the payments
that get through are slow too.

| Simulated: share delivered | Each second while 4 of 30 nodes are always busy | Hiccups and stalling peers |
|---|---|---|
| Before | Nothing from the fifth second | 100% |
| Prompt deliveries open the window, and blocked corridors do not count | 8 to 75% | 98.1% |
| **No busy answer counts while the last delivery was prompt** | 75 to 97% | 99.95% |
| The same, and a payment's first busy answer can set a window | 74 to 97% | 98.6% |

Three quarters of those payments have no end at a busy node. The window lets go in 0.5 s in its unit test, where it took 1.3.

A payment now keeps its place between busy answers. That bounds the rate of retries and shows the backlog to admission, which had taken
a strict mode, a count of payments turned back and a rest between tries.

- **Steering by delay alone** was not built. Round trips of 10 ms and of 700 ms are both normal, and the best delay is about 300 ms on shared cores and far less at a sole relay.
- **Closing sooner at the onset** cut the p99 from 3 to 4.7 s to about 2 s, with half the patience and first answers counted. But hiccups then cost payments, and a cold start at the peak looks like a surge.
- **A line of at least 8** spares quiet senders after a surge. It took on a backlog when every node was behind, so it applies only between spells of trouble.

**What it cost.** When a few hot nodes are the limit and the other routes stay prompt, the window closes later. Simulated with 30 nodes, 400 µs a frame and a
fourteenfold surge on four seeds, 50 to 56% was delivered against 50 to 54%, but p99 was 7.5 to 11.9 s against 4.5 to 6.4. With wide-area delay it was 48% against 52%, and 99% came
back in the fourth second after the surge, where 98% had in the first. Slower growth and faster shrinking recovered part of that, and cost hiccups 0.4%. Admission for each corridor would be the cure.
A sole relay delivered 49 to 52% against 50 to 53%.

## Where it stands

Thousands of packets a second, by when they were due, with the stock drill and thin LTO. A surge starts from half the reference rate and lasts 12 s.
The scenario has one hub for 37 nodes and at least 2, up to 30 methods and up to 12 countries. Seeds are 7, 8, 11 and 12.

| | 60 nodes | 150 nodes | 300 nodes |
|---|---|---|---|
| Reference rate | 200 | 120 | 60 |
| Delivered of it: before; after | 92%; 100%, 100% | 35%; 100%, 99.5% | 37%; 82%, 97% |
| A surge to twice that, before | 144 | 54 | 14 |
| The same, after | 214, 276, 213 | 135, 210, 142 | 89, 98, 52 |
| Delivered in the first second after it | 92, 97, 88% | 99, 100, 100% | 74, 55, 35% |
| Twice, steadily from a cold start | 230, 202 | 130, 149 | 32, 73 |
| A surge to four times | 188 | 92, 110 | 35 |

The first of several figures is from just before ae97dbb, and the rest are from it. After a surge to twice the rate, all was delivered from the third second. The largest node took 96 MiB.

The reference is about the highest rate tried that a cold mesh carried. A warm one on a quiet machine carries more: 150 nodes once delivered 240,000 a second for
3 s. So the figures over the reference flatter the result. At 300 nodes the generator also runs late, which spreads a surge over a longer time.

**Still missed:** 90% at 300 nodes in two runs of five at twice the load, and at 150 and 300 nodes in two runs of three at four times. What is taken on in a surge's first
second or two waits up to 14 s, and few new payments are taken while it drains.

## A surge at a sole relay

Five times the load on a star of nine nodes settled late on 4 seeds of 28. There were three causes.

- A window of four had all its answers at once, every 0.6 s. Its line took each gap for an outage, which refuses nothing, so payments waited there for 5 s.
- The first two seconds took on so much that their retries outlasted the surge.
- The relay refused its own payments for a second after its last late commit, though it had made many on time since.

Each row adds to the last. `K` is for [the trials](bad-hour-trials.patch).

| Change | `K` | Seeds that fail | The late surge's p99, s: median, worst | The onset's |
|---|---|---|---|---|
| None | | 4 of 28 | 1.4, 4.3 | 6.6 |
| Timely commits end the relay's refusals, and a busy corridor sheds whole payments too | 5,6 | 3 of 28 | 1.4, 4.3 | 6.7 |
| It sheds after 0.5 s, not 1 | 7 | 1 of 28 | 1.0, 3.3 | 6.5 |
| Its line has a round trip more before it counts as stopped | 11 | 0 of 16 | 1.0, 1.8 | 6.8 |
| One busy answer narrows it, if a queue stands | 12 | 0 of 16 | 1.0, 1.0 | 4.8 |

The share delivered went from 48 to 50%. None of 40 fresh seeds failed, and the worst had 1.6 s.
