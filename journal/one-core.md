# One node on one core

**Problem.** A maker with 200 peers forwarded 396,000 to 438,000 packets a second on one core, in payments of six, against a target of
500,000. That is about 14 µs for each bundle, with a flat profile.

**Method.** The machine was shared, had no performance counters, and was usually too busy for the `one_node` example: its 200
real peers need about half of 32 cores, and on a full machine the same binary gave 21,000 to 355,000. So the steps were compared on a
throwaway rig. One process held the peers' keys and sent bundles of about the real size, 64 in flight from each, over real TLS to a real
node with real mirrors. Two builds ran at the same time and swapped their two cores twice a second, so that both met the same
noise. Only the figures of one pair can be compared. Builds were thin LTO.

## What the time went on

The profile was flat by function, but not by instruction: the hot ones were the first loads from a table's bucket, a
bundle's entry or its stored Prepare. With 12,800 bundles in flight and megabytes passing through each round, nothing stayed in
the cache from a Prepare to its Fulfill. So most steps below remove a visit to cold memory.

| Step | Pairs on the rig, thousands a second |
|---|---|
| The tables, names and reading | 416 to 500, 391 to 496 |
| Shares, and a commit's buffers | 555 to 648, 491 to 535 |
| Early commits, with peers that answer in 10 ms | 598 to 648, 556 to 611, 600 to 661, 629 to 718 |
| The same with 25 ms | 525 to 594, 535 to 608, 480 to 537, 486 to 550 |

Two pairs that had the profiler attached to the new build alone were worse: the tables and names gave 408 without the change to
reading and 382 with it, and the first two steps together gave 400 to 446.

**The tables.**
- A Fulfill was checked by decoding the stored Prepare again. The node now keeps a keyed 128-bit fingerprint of the conditions.
- Every bundle had a timer in a B-tree, for a deadline that it almost never reaches. Now one survey finds those that are nearly due.
- Flights lay in the hash table itself. They are boxed, so the table is small and a new flight reuses memory just freed.
- Each Fulfill carried the link's pending `Forget`, and a commit lets out both in turn, so most `Forget` frames named one bundle.

**Reading.** A round read everything into one buffer and then stepped. Growing, faulting in and shrinking that buffer showed as about 5% of the
CPU, besides the misses when it was decoded. A round now steps after every 32 KiB. Each batch needs a fresh time, since a Ping read
after the clock was would make deadlines late. But a fresh time made the journal look behind, so time spent reading is not lag.

**Shares.** Tallying what each party has in flight on each lane took nearly 8%, since nearly every bundle has a pair of its own. A smaller key
left it at 6%. But a lane that would admit the bundle even if all its load were that party's needs no tally, so the
tally now starts when one would not. The decisions are the same.

## Early commits

After that the core was no longer always full, and the example was bound by latency: 64 in flight from each peer allow 550,000 a
second only if a payment takes 140 ms. Probes showed a Fulfill waiting 50 to 80 ms for its commit, on tmpfs too, while a write
to the disk took under 1 ms. It waited for the end of its own round of 20 to 30 ms, and then for the end of the next.

| Option | |
|---|---|
| Shorter rounds | Each writes to 200 sockets, at 15 to 20 µs a write, so this trades latency for CPU. Not built |
| Read the mirrors last | By itself, 552 to 559 and 530 to 532 |
| End the machine's round every few ms, and write to peers less often | Timers would fire while Pongs lay unread. Not built |
| **Commit every 4 ms, only records that stand alone, and read the mirrors last** | The wait fell from 43 to 60 ms to 19 to 26 ms on the rig |

A payment's progress must commit with the Fulfill behind it, so one such record holds the rest of its round. With that
rule removed, 2 of 1,200 simulator seeds lose money; with it, none. The drill's witness wrote its notes at the end of a round, so it is told of an early commit too.

The one quiet pair of runs of the example did not show the gain: 528 and 529 with early commits and the profiler, 534 and 587 without either.

## Wrong guesses

| Guess | Result |
|---|---|
| Hashing and 128-bit division | SHA-256 of six preimages is about 4%, and no division showed. SipHash stays on every map |
| The atomic count of an `Arc` made it dear to drop a kept answer | 3.3% with it, and 3.6% with an `Rc`. The cost is the cache miss |
| The gate copies frames into one queue, which spares that miss | About 2% less in the profile. Not worth a second buffer |
| `sendmsg` for `writev` | 15.7% of the profile against 16.2%. Not kept |
| Huge pages | 7.23 against 7.39 µs of user time a bundle, and 8.60 against 10.17. Not kept, since every light node would hold them |
| A higher priority for the example would shield it from other work | It changed nothing |

## The result

The example with `--packets 6 --in-flight 64 --seconds 10`, on 26 CPUs, with fat LTO. The builds ran alternately, and each run gives two figures
of 5 s. The later commit has other changes too.

| Machine idle before each run | f97b89f, thousands a second | 9202932 |
|---|---|---|
| 94%, 94% | 461, 437 | 645, 758 |
| 78%, 81% | 440, 438 | 565, 727 |
| 78%, 81% | 362, 418 | 690, 627 |
| 73%, 56% | 355, 337 | 427, 518 |
| 4 to 58%, three pairs | 39 to 309 | 187 to 505 |

The first 5 s are usually the slower, which was not looked into.

Light nodes gained nothing. In three alternating runs of 12 s of 300 nodes at 200,000 packets a second, a hop took 47.8, 46.8 and 48.0 µs
before, and 47.8, 46.2 and 48.7 after. The p99 was 111, 110 and 129 ms, against 123, 152 and 110.

## What binds now

A fifth of the core writes to sockets, and nearly half of that wakes the peers. A seventh copies memory, and an eighth waits for
a bundle's flight and its kept answer.
