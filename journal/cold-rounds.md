# The cost of a cold round

**Problem.** On `one-machine.toml` a payment took about 500 µs of the mesh's CPU, where 350 was wanted with the wait still halved.
[Spacing](rounds.md) alone cannot give both, so the aim here was a cheaper round.

**Method.** Spacing follows the machine's load, so any saving comes back as shorter rounds. These runs therefore fixed the load that pacing
sees, with a throwaway patch, at an effective spacing of 340 ms over the root. Builds were `release`. CPU is the mesh's, without the load and the witness.
On a busy machine, equal drills that ran side by side differed by up to 6%. On a quiet one, runs in which the host took time are left out.

## What a payment takes

These are 75 nodes at 50,000 packets a second, with 1.8 hops, before any change.

| For each payment | |
|---|---|
| Rounds of nodes; commits | 1.7; 0.7 |
| Writes to sockets; reads | 6.2; 6.2 |
| `epoll_wait`; `ppoll` | 3.5; 2.2 |
| Writes to event counters; futexes | 1.2; 0.8 |
| Nodes' logic | 66% of the CPU, of which 19 points in the kernel, 6.5 in TLS and AES, and 3 in the allocator |
| Nodes' API | 16% |
| Mirrors | 14% |
| The own disk; hubs | 2.7%; 1.4% |

A remittance among 120 nodes with no spacing takes 10.1 rounds and 4.1 commits. Of the rounds, 2.3 carry no payment: 1.0 are for hubs, 0.3 for prices, and most
of the rest for the own disk. A node also wakes 2.6 times for the first of two mirrors' answers.

## The roofline

A small C program slept for 8 ms and then followed 200 pointers, in each of 60 processes.

| A load, in ns | Several to a page | One to a page | One to a page, in huge pages |
|---|---|---|---|
| From the process's own memory | 236 | 428 | 217 |
| From memory that all share, as code is | 49 | 115 | 58 |

Pinning to a core changed nothing, since the host moves the cores. So a round of 200 µs is a few thousand lines of code and a few hundred of data, each fetched
in turn. That is why no function stands out, and why even rounds so far apart that the median wait was 170 ms left 365 µs a payment.
A payment's messages alone, at 25 µs for a warm round trip, are about 80 µs.

## The batch API inside the round

The API's thread woke 1.1 times for each payment, with caches as cold as the logic's.

| Option | |
|---|---|
| The whole API on the logic's thread | A slow request or a stranger's handshake would stall relayed payments. Not built |
| The API's thread reads only once a round | It keeps over half of the wake-ups, and adds a round's wait. Not built |
| The logic reads the socket with a parser of its own | HTTP and TLS would be written twice. Not built |
| **The connection's future moves between the threads** | The same HTTP code, with no wake-up of its own |

A connection moves only within an admitted customer's batch, after its fourth part. All that are inline share a budget of work, and go back for a second when it
runs out. The budget counts lines, polls and bytes, since elapsed time would send them back just when a starved machine needs the saving most.

| | Before | After |
|---|---|---|
| Side by side on a busy machine, µs | 514, 727 | 480, 648 |
| A quiet 32-core machine: p50 in ms, and µs | 33.3 and 522 | 33.8 and 457; 33.3 and 449, both with the prefetching below |
| The API's thread in those, µs | 92 | 3 |

The first version polled a connection at most four times a round. HTTP hands over one chunk for each poll, so a sender with long rounds got a few hundred lines
a second, stayed under the budget, and fell 10 to 28 s behind. The budget now ends the passes. The figures above are from before that fix.

## Smaller changes

Each round looked into five channels that are nearly always empty, and now looks at one flag. A single TLS record leaves by `send`, not `writev`.
The profile put these at 2% together, which no run could confirm.

## The result

`one-machine.toml` in full, in three alternating pairs on a quiet 32-core machine, with fat LTO and each build's own pacing and defaults.

| | 6e2f396 | d8d37ca |
|---|---|---|
| p50, ms | 71.7, 69.6, 66.6 | 27.9, 24.6, 25.9 |
| p99, ms | 109, 108, 101 | 70, 48, 54 |
| For each payment: nodes, hubs and mirrors, with the witness, µs | 523, 514, 500 | 515, 505, 505 |
| The witness | Not metered. About 43 in other runs | 29, 28, 28 |
| The mesh | About 480, 470, 455, by subtraction | 489, 481, 483 |
| The load | 47, 45, 43 | 36, 35, 35 |
| A lone payment over 4 hops, p50 of 100, in ms | 4.46, 5.01, 5.84 | 4.85, 5.36, 6.18 |

**The CPU target is missed.** The wait is 0.37 of what it was, for about 3% more CPU. Pacing spent the saving on shorter rounds. In one run with a fixed spacing
of 590 ms a payment took 346 µs, but its p50 was 73 ms. **The lone payment is 6 to 9% slower**, and the cause was not found. It was timed on five nodes in a line,
with the two builds' payments interleaved.

## What was left out

| Idea | Result |
|---|---|
| Prefetch the node's, the journal's and the sockets' structures and the TLS sessions at each wake-up | 1,807 and 1,773 µs against 1,930 and 1,828 with no spacing, while the load's own CPU fell as much |
| The same, and 8 KiB of stack | 1,802 µs |
| The heap in huge pages | 542 µs against 565, within the noise, and `full-size.toml` has only 0.6 MiB to spare |
| Ignore the quicker mirror while no round is held back | By estimate 1.6%: the guess is right half of the time, and costs two more system calls a commit |
| A commit's round only opens the gate | About 2% by the profile, for a second way through every part of the engine |
| A stored profile for `dist` | It would go stale, and Cargo cannot give one profile its own flags. `deploy/build-pgo.sh` remains |

The wrong guess was that the fixed structures' cache misses were a large part of a round. What remains is mostly code that runs once in each.
