# A lost machine, hiccups, and an overloaded relay

Drills ran on the shared 32-core machine while others built and drilled there. Its load average is given, because it moved the
results more than most changes did. Each figure is one run. None of this has been run on several machines.

## A machine that never returns

On 32 machines, delivery among the others had fallen to 82% in 20 s, nearly all of it `busy` refusals. `machine-cut` reproduces
the loss in `scenarios/lost-machine.toml`. The simulator, where work takes no time, delivered everything, and so did a drill on a
quiet machine. The collapse needed a shortage of CPU, so neither dry holds nor the lost mirror were enough to cause it.

| `lost-machine.toml` | Before | After |
|---|---|---|
| Drill, load about 130 | 71.9%, p99 4.3 s | 99.7%, p99 2.2 s (c034c3c, nearly) |
| Drill, load about 25 | 100%, p99.9 1.8 s | 100%, p99.9 213 ms (632fe56) |
| Simulator | 100%, p99.9 639 ms | 100%, p99.9 60 ms (c034c3c, nearly) |
| Drill held to 8 cores that others also used, load 65 to 170 | 67.4%, p99 4.1 s | 52.1%, p99 26 s (0427563) |

The last row is worse after than before. It is [an overload](#a-long-overload): the scenario takes more than 8 cores when it has them. Both
runs fell 5 s after the cut, when silent links close. In a drill, cut nodes go on running and finish TLS handshakes, which a dead
machine would not, so part of that cost may be the drill's own.

Three causes were found by reading, and fixed together, so their shares are not known.

- **Hopeless payments pile up.** Each one to a dead node retried every second, with a search that looked at most of the graph,
  out of the same allowances as the payments that could succeed. Now a corridor that keeps failing is tried by scouts only.
- **The throttle never reopened.** Two busy answers in a row closed it, and one a second kept it closed, which a sender of thousands
  of payments a second always has. It also charged for tries that found a lane full or timed out.
- **A price ask to a dead maker waited a second,** and did not make an idle link ping. It now fails when the link falls silent.

Two things remain. A bundle that is inside a node when it dies waits for its expiry, so the p99 of that one second is 4.5 s. A second
bundle cannot go sooner, because a dishonest receiver could take both.

And a payment whose own account is at a dead hub lives on what is left in the holds. With machine 6 of that scenario lost at half
the rate, they lasted about 30 s. With machine 3, a busy sender had lost its wide lanes with their makers, and over 1% of payments
waited from the first second. In `peak.toml` on 32 machines, 19 hold a hub, and up to 24% of the other payments have an end at it.

## Hiccups

In the simulator, 300 nodes carried 40,000 packets a second. Twice a second, two makers were paused for 300 ms and six mirrors
for 250 ms. The old throttle delivered 68.4%. With patience for 300 ms of trouble and the window below it was 99.88%, and 100.0% once
only a second busy answer in a row counted. The p99 was about 300 ms throughout.

## A sole relay

The allowance of five tries for four deliveries failed here. A relay that is behind refuses everything, so each payment spent several
tries in one spell, the allowance went into debt, and the relay idled. A second later the throttle opened, and flooded it again.
`tallow sim --frame-us` was added to see this without the machine's noise. It overstates what a refusal costs the relay.

| Simulated: 41 nodes, 80 µs a frame, from 15,000 to 60,000 packets/s for 10 s | Delivered of the last 2 s, after the surge | p99 then |
|---|---|---|
| The allowance | 9 to 29% | 8 s |
| A window of pending payments, whose sleeping retries kept their places | 63 to 68% | 1.4 s |
| A window of tries in flight, with a line | 0 to 16% | up to 14 s |
| The same, and a late Pong counts as busy | 100% | 16 ms |

The third row failed because the relay's rounds grew so long that it looked silent. That is not a sign of load, so payments gathered
outside the window, and came back together.

| Drills of `one-node.toml` | Load | Commit | Fulfilled a second | Drift, USD | Largest node, MiB |
|---|---|---|---|---|---|
| 200,000/s for 10 s | 75 | 632fe56 | 175,000 | 0 | 175 |
| The same again | 90 | 632fe56 | 200,000 | 0 | 228 |
| 300,000/s for 10 s | 20 | 0427563 | 224,000: all for 4 s, then a dip | 0 | 226 |
| `one-node-surge.toml`, during its 400,000/s | 33 | 632fe56 | 208,000 | 0 | 182 |
| The same | 57 | 0427563 | 275,000 | 0 | 178 |
| 400,000/s for 30 s | 53 to 86 | 632fe56 | 43,000 | 0 | 80 |
| 600,000/s for 25 s | 23 to 66 | 0427563 | 110,000 | 0 | 117 |

Both surges were back at 100% in the second second after. The two long runs miss the aim of 90% of the best rate by far. They did not
recur: see [below](#a-long-overload). Payments taken on in the first second or two of an
overload wait about 6 s. One surge to 500,000/s at a load of 200, before a silent link that was behind counted as busy, collapsed
with 717,000 USD of drift.

## A long overload

The strict mode below is gone, and the collapse had [another cause](overload.md).

**The sole relay no longer collapsed** at 81db47f, which stopped a busy log from starving its archive. The machine was quieter too, so that
fix is not proven to be why. In the simulator, the windows were not at their floor but too large: the median grew from 44 to 128,
and a round trip to 1.2 s, because a payment's first busy answer did not count.

**A mesh that is short of CPU everywhere did collapse, and stayed down.** A trace of every try in `lost-machine.toml` on 8 cores showed windows
at their floor of 8, lines almost empty, and about 8,000 busy answers a second against 500 deliveries. There were three causes:

- Admission looked only at the line. A payment that sleeps between tries is in neither line nor window, so the backlog grew unseen.
- A refusal comes back at once, so a window does not bound the rate of retries.
- Eight tries for each of 600 nodes is more than the cores can carry.

So the throttle now turns strict when its window has been needed for 2 s. Waiting that long keeps stalls as they were: simulated pauses of
both mirrors for 0.6, 1, 1.5, 2.5 and 6 s, and six of 0.6 s, fulfilled exactly as many packets before and after.

| Sole relay, fulfilled a second | Before (81db47f) | Strict |
|---|---|---|
| Simulated as above with a 24 s surge, its last 17 s, seeds 1 to 3. It can carry about 38,000 | 33,500, 35,000, 31,700 | 36,000, 36,300, 33,700 |
| Drill, 400,000/s for 30 s, load 30 | 311,000 | |
| Drill, 700,000/s for 25 s, load 29 to 39 | 294,000, and 329,000 after the first 5 s | |
| The same, one after the other, load 169 to 75 | 223,000, and 243,000 | 246,000, and 276,000 |
| The same, load 435 to 256 | | 230,000, and 250,000 |

In those drills there was no drift, and the largest node took 158 to 178 MiB.

Others used the same cores in the drills below, so only the pairs, which ran at the same time on 8 cores each, can be compared.

| 600 nodes on 8 cores | Before (81db47f) | Strict |
|---|---|---|
| Pair: 15,000/s, and 8 times that for 17 s | 1,000 to 3,000/s for all 12 s after the surge; p99 58 s; 292,000 packets failed late | 15,000/s again 5 s after; p99 16 s; none failed late |
| Pair: `lost-machine.toml`, load 123 to 262 | 25.6%, p99 40 s | 26.5%, p99 13 s |
| Pair: the same, cores swapped, load over 350 | 11.5%, p99 48 s | 10.4%, p99 28 s |
| Alone | 57.6%, p99 20 s; traced, 51.2%, p99 31 s | 39.8%, p99 4.0 s |

Drafts that did not wait 2 s gave 77.8% with p99 2.9 s; without the pause between retries, 46.6% and 2.8 s; and with the floor left at 8, 33.4% and 23 s.
The noise is too large to rank them. On all 32 cores the strict throttle delivered all but 2 packets, with p99 82 ms.

What it buys is recovery and early refusal, not throughput. **When all nodes share too few cores, the aim of 90% is still missed by far:** in that surge the mesh
took on almost nothing for 10 s while it worked off what it had let in during the first two. That onset is untouched, and costs a sole relay about 3 s too.
Recovery from 12 s of slow disks on every node is up to a second slower than before.

**A window regrew too slowly.** After 6 of 32 real machines came back from a power loss, 10 to 15% of payments were refused for 13 s. At one place for 16 deliveries,
growing from 8 to 1,500 takes 86 round trips. So a window with a line now doubles with each round trip once there has been no trouble for a second. The simulated
sole relay then carried 34,200, 35,300 and 35,100 a second, much as before. The strict figures above are from before it.

**That guess was wrong, or not the whole cause.** Repeated with the change, the same power loss still refused 6 to 22% for 15 s after the restart. The payments that
had waited were all through after about 10 s. What refuses new ones for the other five is not known.
