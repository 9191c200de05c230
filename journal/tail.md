# The tail at 800,000 packets a second

**Problem.** The mesh carried the load with two cores idle on the average machine, and still had a p99 of 400 to 600 ms and
refused 1 to 3%. Profiles were flat, and earlier guesses at the cause had changed nothing.

**Method.** Throwaway probes made every process log, each 5 s, how long its rounds, commits, syncs and payments took, and how
long it waited for a core. That showed in one run what the profiles had not. Runs are of the peak scenario on 32 machines of 8
cores, for 20 to 26 s unless noted, with the probes in and thin LTO. Identical runs differed by up to 100 ms of p99, so only
groups of runs mean much.

| Step | Delivered | p50, ms | p99, ms |
|---|---|---|---|
| Rounds of up to 5 ms, with the [stall between rounds](restarts.md) and the [throttle](outages.md) fixed | 99.99% | 125 | 565 |
| Rounds of up to 10 ms | 100% | 133 | 336 |
| Placement by fitted cost | 100% | 131 | 274 |
| The own disk stands in after 25 ms, not 50 | 100% | 133 | 236 |
| One mirror on a machine, not three, and its rounds never spaced | 100% | 113 | 209 |
| The same, for 75 s and for 100 s | 99.55%, 99.64% | 103, 107 | 229, 215 |
| The archive is sent before the log, for 80 s | 100% | 103 | 193 |

## Rounds

The earlier finding that longer rounds save nothing was wrong: the stall between rounds had spoilt that comparison. On one
32-core machine with 300 nodes at 200,000 packets/s, one run of 16 s each:

| Longest round, ms | Spaced beyond one part in | p50, ms | p99, ms | CPU a hop, µs |
|---|---|---|---|---|
| 5 | 20 | 162 | 582 | 56 |
| 5 | 100 | 195 | 729 | 53 |
| **10** | **50** | 73 | 124 | 46 |
| 10 | 200 | 78 | 125 | 45 |
| 15 | 400 | 108 | 164 | 33 |
| 20 | 200 | 143 | 219 | 33 |

Longer rounds *lowered* the latency, since the machine stopped queueing. But they would slow a lone client on an idle machine, who
gains nothing by waiting. Three signals for when to stretch were weighed:

- **How many payments a node has in flight.** A client with 64 connections on an idle machine would lose half its rate. Not built.
- **The wait for a core.** It was 0.17 ms a round in the good state and 0.46 in the bad, too close to steer by. It does tell gross
  starvation, and is [used for that](hostile-peers.md).
- **How busy the CPUs are.** This was chosen. A first version read the whole machine's idle time, and so saw no crowding in a mesh
  that was confined to a few cores.

## Placement

The busiest makers were inside a round for half of the time, and waiting for a core for nearly all of that. They sat on machines
with 1.2 to 1.8 idle cores, while others had 4. Placement had taken a node's cost to be a constant plus its load. A fit to the CPU
time of 3,000 processes gave the **square root** of the load, plus a term for sending: the error fell from 2.1 to 1.2% of a core.
A busy node puts more in each round, so a machine full of middling nodes had been given twice the work of one with a giant.

Before that, the wait for a core looked like the scheduler's fault. None of these cured it, and none was kept:

| Idea | p99, ms, against 336 without |
|---|---|
| Lighter nodes at a lower priority, by measured or by planned load | 377, 320, 381, 463 |
| The same with `SCHED_BATCH` for all nodes, or only for light ones | 381, 377 |
| `SCHED_IDLE` for light nodes | 1,294, and 2% refused |
| Each process pinned to one core | 406 |
| Light nodes confined to half of the cores | 803, and 1% refused |
| Separate cores for heavy and light processes | 287 and 348; after the new placement, 274 against 252 |
| Busy nodes write to all three copies at once | 860. On one machine, 565 against 125 |
| Rounds of up to 15 ms | 348, 524 |

## Mirrors

A commit passes through a mirror's loop twice, to be written and to be acknowledged, so a spacing of 1 ms was paid twice at each
of a payment's 4.8 commits. A mirror's sync already batches its work. Without spacing, a light node's commit took 7.4 ms against
11.4, and the mirrors used about the same CPU.

A machine that is short of CPU also slows the two machines whose mirrors it holds. Standing in for a late mirror sooner confines
that, for about twice as many writes to own disks.

## A stall every 21 seconds

Short runs passed, and long ones refused 0.4%. The first sender's commits stopped for 1 to 3 s, about every 21 s. The guesses were
the history's merges, page faults and the drill's witness. But 21 s of its log is the 128 MiB at which commits wait for a
checkpoint, and a checkpoint waits for the archive to reach the mirrors.

A mirror was given a piece of the archive only if nothing was queued for it, and the round's commit was queued first. So a node that
committed in *every* round hardly ever archived, and its checkpoints grew from 0.4 to 15 MB. Swapping two lines fixed it.
`a_journal_that_commits_in_every_round_still_gives_its_mirrors_the_archive` fails without that.

## The allocator and the build

Three alternating runs of each, on one machine:

| | CPU a hop at 200,000/s, µs | One relay on one core, thousands a second | Median node, MiB |
|---|---|---|---|
| The system's allocator | 51.2, 46.9, 47.7 | 392, 351, 384 | 20.7 |
| mimalloc | 50.4, 48.7, 48.4 | 385, 393, 376 | 23.5 |
| jemalloc | 50.6, 47.5, 48.3 | 373, 401, 413 | 22.5 |
| **jemalloc, fat LTO and one codegen unit** | 44.2, 45.7, 45.4 | 432, 439, 415 | 20.2 |

The allocators are level here, though the profile had put a tenth of the time in mimalloc. jemalloc stays because of the first
sender, whose logic thread had given a quarter of its time to the system's allocator. Fat LTO takes the build from 1.5 minutes
to between 3 and 6. One arena and a quick purge saved 3 MiB a node at the peak, with a p99 of 215 ms against 193, and were left out.

## What binds now

Past 900,000 a second, the slowest machines run out of CPU. A quarter of each machine goes to the tunnel between them, and the
nodes' own time has no function above 5%: with a hundred processes on 8 cores, every round starts with cold caches.

With 64 machines the busiest sender binds. That was not profiled there, but on one host, with 60 nodes of which one sent nearly everything, for 10 s at
f5dcde8. Its logic thread was busy for 68% of the time at 165,000 packets a second and 93% at 200,000. Offered 280,000, it was full and carried 267,000.
No function took over a tenth: copying memory and SHA-256 took 6 to 10% each. Moving a payment's cryptography to another thread is the next step, and was not tried.

## What it cost

A node that is killed on a crowded machine now has more in flight, and an outage as long as the expiry turns that into drift.
The drill with lost disks drifted 343 to 495 USD on a busy machine, against under 5 before rounds were spaced further, and nothing
on a quiet one. [Traces](funding.md#the-drift-of-the-lost-disks-drill) show why. Kills that end within 2 s still drift 0.005% of what was in flight, in the simulator.
