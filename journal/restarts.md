# Restarts, a stall, and resident memory

All runs shared a 32-CPU machine with builds and other drills, at a load average of 20 to 170. Each figure is one run.

## A restart under load

`Forget` was not journalled, so a replay kept every Fulfill in the log for 20 to 40 s, and each checkpoint carried them all. A second
restart within that time had to read and replay the lot. The log's files then kept their size for ever.

| Option | Why not, or why |
|---|---|
| A record for each `Forget` | It works, but makes commits of its own, and names the peer each time |
| One number in each Fulfill: how many are still wanted | One `Forget` that never comes pins all that follow it |
| **The ids ride in the link's next Fulfill** | 8 bytes a bundle and no commit. A replay keeps only what was forgotten since that link's last Fulfill |

A file that is four times as long as the last turn is also cut to nothing before its next one.

`one_node scenarios/one-node.toml`, killed under full load:

| Code | `--packets`, `--in-flight` | Answers in ms, after so many packets | Most disk, MiB |
|---|---|---|---|
| Before | 40, 8 | 510 after 1 million, 4,393 after 15 | 605 |
| After | 40, 8 | 288 after 1 million, 335 after 15, 546 after 25 | 93 |
| After, 6b2d9a9 | 150, 3 | 354 after 1 million, 341 after 100 | 92 |
| After, 632fe56 with thin LTO | 150, 3 | 414 after 1 million, 630 after 100 | 97 |
| The same | 6, 24 | 538 after 8 million, 433 after 15 | 53 |

An earlier trial had thousands of failed payments, and was suspected of causing them. The program now prints causes. Every failure in
these runs, before the change too, was a new payment that its sender refused as "the mesh is overloaded". They came in intervals when the
relay's rate and CPU fell, on a crowded machine. A refusal is immediate and the senders replace it at once, so a short spell counts thousands.

## The stall over BTP

With 8,192 packets in flight, 8 s runs carried 83,000 to 108,000 a second, with a p99 of up to 4.3 s. It was not the disk, since tmpfs
stalled too. The pauses looked like TCP's backoff, but `ss` showed the mirrors' reports unread in the node's sockets, and its thread was in `nanosleep`.

A node with requests waiting skips the pause between rounds, but each 2 ms round was still charged 5 ms. When the backlog ended, it slept off the
whole debt. The debt is now capped at one round. Four runs then carried 166,000 to 239,000 a second, with a p99 of at most 79 ms.

## Resident memory

The median of 3,000 nodes should be under 20 MiB, and **nothing that was tried gets there**. Under `heaptrack` a node's live heap is
5.1 MiB, and 3.7 of that is its routes. Some 15 MiB is program code, which all nodes share and each is charged for. The functions that a node runs
come to under 4 MiB, but they are scattered, and the kernel maps at least 64 KiB around each.

| Allocator | LTO | Also | Resident, MiB | The node's own |
|---|---|---|---|---|
| mimalloc | thin | | 26.2 | 9.2 |
| system | thin | | 25.5 | 7.3 |
| mimalloc | fat | | 24.5 | 9.2 |
| jemalloc | fat | | 25.2 | 9.4 |
| jemalloc | fat | `dirty_decay_ms:1000,tcache_max:4096` | 24.0 | 8.1 |
| jemalloc | fat | The same with `narenas:1` | 23.0 | 6.8 |
| jemalloc | fat | A background thread, a decay of 2 s and the same `tcache_max` | 23.2 | 7.1 |
| jemalloc | fat | A linker script that groups the functions that a node runs | 22.2 | 9.4 |

The linker script is 1,134 generated lines that go stale with the code, and saves only pages that are shared, so it was dropped. [It came back later](memory.md), in a form that saves more.
