# Nodes that report their own queues

**State.** The controller is [`pressure.patch`](pressure.patch), and is not in the product. In the simulator it cures the
collapse of a relay with many light senders, and about equals today's control where all share the cores. **On real processes
its default carried 40% less than today's.** It counts only once it has beaten today's on 256 cores, where it has not run.
[What is next](#what-is-next) has the steps.

## The problem

On 256 cores, 151,000 payments a second had a p99 of 28 s, and nearly half of the bad ones were never refused. The node that is
overloaded never says so. Senders guess from their own machine's idle time and from total delay, which also holds distance and
disks. No window covers a relay that many corridors share.

A first prototype had each hop report the length of its rounds, and kept a window for each hop. On one machine, at ten times the
capacity, it carried 1.1 to 4 times as much as today. **Among 3,000 nodes it carried 72,000 a second against 97,500, and cost honest
nodes 10,433 USD.** Two causes were guessed: its windows never fell below one, and it cut the busy senders, whose payments are cheap.

## Method

`tests/overload/run.py PROGRAM CASE RATE` runs a surge of 8 s after 5 calm ones, with clients that retry for 2 s. All runs are simulated unless
stated, on the commit "Say what a payment waits for in one enum". A cell is what arrived in a second, and the p99 in seconds from the last try.
The design was tuned on seed 1. `K_` switches are read from the environment, in `admission/trial.rs`.

| Case | | The most that today's control carries whole |
|---|---|---|
| `mesh` | 60 nodes on one core | 1,400 a second |
| `crowd` | 300 nodes on four cores | 3,000 to 3,600 |
| `relay` | 300 equal senders with cores to spare, through one slow maker | 400 |

## Why the prototype lost

Its choices were put into the new controller, one at a time. So this imitates it, and is not its code.

| The new controller, with | `crowd` at 12,000 | `relay` at 1,600 |
|---|---|---|
| Nothing changed | 3,140, 1.6 | 431, 1.2 |
| All of the prototype's choices | **415, 12.2, and 228 USD of drift** | 129, 11.9 |
| Its signal: `K_ROUND=0.15 K_FEW=128 K_LAG=0.5` | **737, 16.5, and 57 USD** | 230, 9.3 |
| Only its aim of 150 ms for a round | 441, 17.0 | |
| Only its discount for rounds of under 128 frames | 1,788, 2.8 | |
| Its late refusals: `K_ANSWER=0 K_LASTS=0 K_RELAYS=0 K_WORSE=0` | 2,331, 1.5 | 432, 2.3 |
| Windows of at least one: `K_FLOOR=1` | 3,082, 1.6 | 369, 2.2 |
| Equal shares: `K_SHARE=0 K_GAIN=0.25` | 3,163, 1.7 | 384, 1.7 |
| No warnings: `K_WARN=99` | 3,165, 1.6 | 339, 7.7 |

**Among many light nodes the signal was blind.** Each has short rounds of a few frames, however full their machine is, and a payment waits
thirty to fifty times as long as one round. Pressure then reached 1 only through the lag of 500 ms, which is a hop's whole margin. The prototype had also
dropped the refusal for lag, which probably raised the drift further.
Neither guess explains the loss on shared cores. Windows below one, and shares by usual rates, matter only at a single relay.
That this is also what happened on 256 cores is likely, but not shown.

## The design

The rules are in the patch's `docs/internals/sending.md`, and the constants in `admission/limits.rs`.

1. **Pressure** is the mean time for which a node's rounds work or wait for a core, over 20 ms. The scheduler measures it, so the simulator has it too.
2. **Reports** follow each Fulfill and Notice, two bytes for each hop. A busy node above 1 also sends its peers a `Warning`, four times a second.
   Answers alone come too late: 300 senders each fill a first window before any hears. By its code, release 0.5 ignores both.
3. **A window for each hop** is named by the route up to it. In a round trip it is divided by a power of the pressure, and gains 75 ms of its usual rate.
   Usual rates are those that were carried, so all floors together stay under the capacity, however many senders there are. Below one, a window rests after each payment.
4. **A payment that would wait over 0.3 s gets `busy` at once,** before any search or fetch of a price. A sender remembers the queued relay for each pair of methods.
   One with a queue of its own heeds only hops that have twice its pressure.
5. **A node defends itself** above a pressure of 2, with T03 for the peers that are furthest over their usual rates. The refusal for lag stays, at 375 ms on any machine.

It deletes the node's window, `Distance`, `Queueing`, `Lag`, the corridor's window for busy hops, waived retries and `shed_unsent`. No rule of admission reads idle time.

## Against today

| Case, and the load | Today | Windows | A granted rate: `K_GRANT=1` |
|---|---|---|---|
| `relay` at 400 | All, 0.2 | All, 0.2 | |
| at 450 | 212, 21.5, and 2,896 USD | All, 0.3 | |
| at 600 | 77, 36.7, and 1,532 USD | 455, 0.7 | |
| at 1,600 | 68, 42.5, and 300 USD | 431, 1.2. Seeds 2 and 3: 442, 1.0; 450, 1.3 | 324, 1.6 |
| at 1,600 with `--wan`, on a later base | | 431, 0.9 | |
| `crowd` at 3,000 | All, 0.5 | All, 0.5 | |
| at 3,600 | 96.2%, 0.6 | 100.0%, 0.8 | |
| at 6,000 | 3,800, 0.8 | 3,765, **1.6** | |
| at 12,000, seeds 1 to 3 | 3,127, 1.9; 3,217, 2.0; 3,179, 2.1 | 3,140, 1.6; 3,238, 1.6; 3,178, 1.6 | 2,768, 1.6 |
| at 12,000 with `--wan` | 3,205, 2.8 | 3,208, 1.9 | |
| `mesh` at 1,300 | All, 0.5 | All, 0.5 | |
| at 1,300 with `--wan` | All, 0.7 | **98.1%**, 0.8 | |
| at 1,400 | All, 0.6 | **99.8%, 1.2** | |
| at 3,200 | 1,359, 1.5 | **1,235**, 0.8 | |
| at 6,400, seeds 1 to 3 | 1,100, 2.3; 1,053, 2.4; 1,201, 2.4 | **971**, 0.9; **966**, 0.9; **980**, 0.9 | 520, 1.8 |
| at 16,000 | 4, 13.8 | 426, 2.6 | |
| `disks` at 1,000: the share that is good | 12% | 22%, and 50% with `K_T03=0` | |
| `restart` at 1,100: the same | 50% | **36%** | |
| A far sender among 300 nodes on cores that are 88% busy: bad in a million | 51,487 | 1,600 | |

No run with windows had drift or a violation. Refusals had a p99 of 0.3 s in `relay`, 0.4 to 1.2 s in `crowd`, where today's have 0.1, and 0.1 s in the surges of `mesh`.
With one sender in eight deaf to all reports (`K_DEAF=8`), the others in `relay` delivered about nine tenths of what they do without. Rule 5 had no part in that, since each was too light for it.

**Windows won.** With a granted rate, each node tells senders how many times their usual rate they may send. That is an open loop with two sums in it, the grant and the queue, so it swings. An earlier build, without damping, carried 243 in `mesh`.
It also recovers late, and gains nothing on top of windows (`K_GRANT=2`: 299 against 450 in an earlier build). A window slows its sender as soon as answers do.

### Real processes

`mesh --drill` at 6,000, on two cores that compilers also used at the lowest priority. These are unoptimised builds, and one run each. The next runs of all three delivered almost nothing, since other work had taken the cores.

| Today | The default aim of 20 ms | `K_ROUND=0.06` |
|---|---|---|
| 3,781, 2.0 | **2,195**, 1.3 | 3,980, 2.4 |

At 12,000, in two pairs, today's carried 1,226 and 1,691, and the default 936 and 717. **So the kernel wants a longer aim than the simulator,** whose `crowd` carries 2,041 at 60 ms, with a p99 of 8.3 s.
The simulator serves short pieces of work in order, where a kernel makes a round wait out others' time slices. The first prototype found the same at 40 ms.

## What failed on the way

| Tried | Result |
|---|---|
| An aim of 60 ms, with the first payment always let into a line | 742 in `mesh` and 1,449 in `crowd`. What arrived fell with the number that waited and were then refused |
| Heeding every hop on a shared machine | 768 against 1,084. Those refusals come after a search |
| Refusing only while the pressure is high | Each dip refilled the lines. `crowd` carried 2,209 at an aim of 35 ms |
| Remembering a queue only for a corridor | A light sender seldom uses one twice, so each order searched, and fetched a price from the very maker that was overloaded |
| A first window of 4 | A p99 of 2.8 s in `relay`. But it refused less near the capacity: 100% and 99.8% in the two rows of `mesh` |
| Rule 5 for light peers too: `K_HARMLESS=0` | 137 against 494. A refusal costs the relay a frame, and the deaf retry at once |

The simulator charges 160 µs for an order that waits and is then refused, and 6 for one that is refused at once. That overstates the first three rows.

## What is next

1. **Find one signal that suits both the kernel and the simulator.** Try `K_ROUND` from 0.02 to 0.1 on quiet cores with a release build, and then on 256.
   If no aim suits both few nodes and many, a round is the wrong unit. Measure instead how long a bundle stays in the node, less the mirrors' own syncs.
2. Stop the refusals below the capacity, perhaps with a first window that grows with the usual rate.
3. Refuse unread in the API. At 16,000, refusals take about half of `mesh`'s core. [`pressure-unread.patch`](pressure-unread.patch) stands alone, and skips parsing only while the inbox is full. It compiles, and has never run.
   The first prototype went further. Once the logic had refused a destination, an order to it needed a pass, and a success earned two. Without its refusals in the API, a flooded sender carried 598 a second against 1,177.
4. Rule 4's memory lets a liar hold up payments between the same methods that would not pass through it, until the next search. Bound that, or have searches avoid queued hops.
5. Slow disks and rolling restarts are no better. The refusal for lag should count only lag beyond the mirrors' syncs, and a starting node should answer its flights first.
6. Quotes, checks, statuses, stripes and ILP clients' packets take no places. A busy retry is free, even when no window holds it back, as after a link's own T02. The inbox's age is no part of the pressure.
7. Before it lands: delete `trial.rs`, the granted rate and the link's first Pings, and add warnings and false reports to the random world. The patch passes the linter and the first 300 random worlds. No suite has been run on it, and tests that pin the old mechanisms will need replacing.
