# Resident memory

**Problem.** The median of 3,000 nodes had 25.0 MiB resident, against a target of 20, and 9.2 of that was its own.
[Earlier tries](restarts.md#resident-memory) had reached 22.2. Each figure here is one run, on a 32-CPU machine that was
busy with other work unless that is said.

The median node's `smaps` showed 11.7 MiB of the program's 13.9 MiB of code. Under Callgrind, nodes ran 3.9 MiB of it. The rest came
in with the 64 KiB or more that the kernel maps round each fault.

## The code

These are medians of 60 nodes, all linked from one compilation.

| Option | Resident, MiB | Verdict |
|---|---|---|
| As it was | 20.0 to 20.7 | It depends on how the file came into the page cache |
| A short linker script that groups code by crate and module | 18.7, and 20.0 for a copy | LLVM merges equal functions, so a few bytes that a node runs lie in almost every group |
| **A recorded script**, with packed relocations | 14.4, and 14.9 for a copy | Chosen, without the packing. On later code that gave 15.0 |
| Packed relocations | 0.4 less of the file | They need glibc 2.36 wherever the program runs |
| Folding identical code | 0.4 less of the file, and nothing in its safe mode | Not worth functions that share an address |

Optimising for size was not built. The largest crates with cold code also hold the API, the load and the simulator.

A recorded script had been dropped once because it goes stale. So this one holds patterns with no hashes, and each is as short as
it can be without taking in much that is unused:

| Unused code allowed for each pattern | Lines | Code gathered, MiB |
|---|---|---|
| None | 1,881 | 4.2 |
| **2 KiB and a tenth** | 1,372 | 4.7 |
| 4 KiB and a quarter | 1,131 | 5.3 |

It still goes stale. After a rewrite of the switch's tables and of names, 60 nodes took 16.0 MiB and 3,000 took 19.2, with a copied
binary. Recording again brought 3,000 to 18.2. GNU ld accepts the script too.

The pages that this saves are shared, so a machine with many nodes gains only their page tables. One with a single node gains more.

## The node's own memory

jemalloc returns freed pages only while their arena goes on allocating. A quiet node therefore kept what its start had freed.
These are medians of 80 nodes after 25 s.

| Setting | Its own, MiB |
|---|---|
| The defaults | 4.7 |
| `dirty_decay_ms:1000` | 4.7 |
| `narenas:1` | 3.7 |
| `tcache_max:4096` | 4.2 |
| **One background thread** | 3.5 |
| The same, with `dirty_decay_ms:2000` | 3.4 |
| The same, with `tcache_max:4096` | 2.8 |

The thread alone was chosen, as it adds no lock to an allocation. `tcache_max` is the next thing to try, but its cost in speed was not
measured. A node and its mirrors at rest use 0.051% of a core.

## Result

At full size the median node has 18.2 MiB, of which 7.8 is its own. That is commit 1021372 on a quiet machine, and 1.4 of the 6.8 MiB
saved is private.

To see the cost in speed, the starting code ran with and without the two changes, alternately, on a quiet machine: 300 nodes at
200,000 packets a second for 15 s. Every packet was fulfilled.

| | CPU a hop, µs | p99, ms | Median node, MiB |
|---|---|---|---|
| Without | 49.0, 48.0, 48.1, 48.3 | 109, 118, 110, 111 | 22.0 to 22.2 |
| With | 47.3, 47.6, 47.9, 47.3 | 260, 112, 113, 104 | 15.6 to 15.9 |

The p99 of 260 ms misses that scenario's 250, and is not explained. The last two pairs were added because of it. Earlier pairs, at
load averages of 80 to 250, showed nothing: both sides collapsed, to between 5% and 51% fulfilled.
