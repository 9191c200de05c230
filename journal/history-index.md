# The history's index

**Problem.** Idempotency for ever means one lookup for each new payment, nearly always a miss, on the logic's thread: 30,000 a
second at the busiest node. On one machine 300 nodes add 64,000 entries a second to one disk. Keys are hashes, so a B-tree
dirties a page for each.

**Options.** Both were built and timed by the same program (`examples/history.rs`; SQLite's copy is in f09cb47): values of 160
bytes, 1,000 owners, 10,000 entries to a SQLite transaction, WAL mode and its default cache. One run each, on a shared and busy
32-core machine, with the files in the page cache.

| | SQLite, 1 million | Sorted runs, 1 million | Sorted runs, 10 million |
|---|---|---|---|
| Time to add an entry | 34.9 µs | 1.2 µs | 1.5 µs |
| Bytes written for each | 4,271 | 266 | 345 |
| Miss | 5.6 µs | 1.2 µs | 2.0 µs |
| Hit | 7.5 µs | 3.5 µs | 4.6 µs |
| Page of 100 | 0.11 ms | 0.26 ms | 0.40 ms |
| Open | 0.5 ms | 0.1 ms | 0.1 ms |
| Peak memory | 9 MiB | 134 MiB | 392 MiB |

**Choice.** Sorted runs. At 64,000 entries a second SQLite would write 270 MB/s to the disk that commits wait for, and the busiest
node would need more than a core for it. The price is about 500 lines of our own, and no queries but by key and by owner.

The peak memory is the backlog behind a merge when entries come flat out, at 20 times the busiest node's rate. That backlog
was bounded at 128 MiB for these runs, and is now bounded at 64 MiB.

## An index larger than the memory

**Problem.** One thread flushed and merged, so a merge of a billion keys would have stopped commits for minutes. Runs of over four million
keys had no filter, nor had any after a restart. With its index kept out of the page cache, 0873548 fell from about 45,000 payments a second to
6,600 to 8,000 once it had four million, and its p99 rose from about 75 ms to 350.

Reading the code showed a third cold read. Each row points to its owner's previous one, so the first payment of a customer who had been
quiet read the disk on the logic's thread. Most of a remittance firm's customers are quiet.

**Options,** at 30 million keys. One run each, on a busy shared machine, with the files in the page cache. [fjall's program](history-index-fjall.patch) stores
only names and offsets. Ours (`examples/history.rs`) also writes a row of about 200 bytes for each, and adds entries flat out.

| | fjall 3.1 as it comes, with a cache of 128 MiB | fjall, with pinned filters of 16 bits | Own runs, with filters |
|---|---|---|---|
| Look for a key and add it | Stopped after 14 CPU-minutes, and 10 TB of reads | 6.6 µs | 3.1 µs |
| Miss | | 4.7 µs | 0.5 µs |
| Longest single call | | 566 ms | Not measured |
| Bytes written for each, without the rows | | 202 | About 210 |
| Open | | 2.4 s | 0.4 ms |
| Peak memory | | 462 MiB | 853 MiB, nearly all of it the backlog of a flat-out fill |

**Choice.** Own runs. A payment has about 18 µs on the logic's thread, so fjall's miss would add a quarter. The files also keep their format,
so an upgrade builds only filters. RocksDB was not tried.

- Every run has a filter of one cache line for each name. A lookup prefetches all its lines together.
- A flush merges at most 65,536 names. A larger merge has its own thread, and starts only if it is at most half as large as one that still runs.
- The logic only queues an entry. Whoever next needs rows makes them: a reader, or the flush. A thread for that would have cost a light node a wake-up for each payment.

Filters are read into memory and not mapped. A mapped page that was evicted would be a cold read again, and would come back unchecked, where one flipped bit calls a used key new.

**On a real node.** `one_node scenarios/one-sender.toml --role sender --cpus 4 --packets 1 --packet-usd 0.002 --in-flight 2000 --cold`, a `release` build
with `mirrors = 0`, so that commits share the merges' disk. It is one run of 12 minutes beside other builds and tests, with no payment failed. The three changes were not timed apart.
Figures are the medians of 5 s, with the worst in brackets.

| Payments so far | Payments a second | CPU for each, µs | p99, ms | Memory, MiB |
|---|---|---|---|---|
| Under 2 million | 46,000 (43,200) | 29.0 | 69 (78) | 88 (92) |
| 2 to 4 million | 47,800 (43,600) | 30.9 | 64 (71) | 93 (102) |
| 27 to 31 million | 40,900 (27,800) | 30.0 | 81 (155) | 147 (194) |

That is 89% of the new node's rate, against a target of 90%, and the noise of the machine is larger than the miss. The worst p99 of any 5 s was 419 ms, of unknown cause.
Killed at 31 million, the node answered again in 273 ms. A billion payments need 2 GB of filters and 32 GB of runs, and twice both during the largest merge.

**Left.** A repeat of an old key, and the one new key in several hundred that passes a filter, still read the disk on the logic's thread.

**A wrong start.** The first long run used the example's default amount, which receivers ration as dust after 250,000 payments. It measured nothing.

## Independent testing

Release 0873548 made 300,000 payments on real processes, and this one went on to 1.2 million on the same index. It was killed 15 times, timed by new files in `history/`,
and every batch without an answer was sent again. In both of two runs:

| Promise | Verdict |
|---|---|
| A used key pays nothing again | Held for 60,000 old keys after the kills, and again with the old index's files copied over the new. In one run also with two runs' filters swapped, and after a restore |
| Pages, statements and events have each row once | Held: 1,200,000 in each |
| Going back harms nothing | Held. The old program refuses the config or, on a smaller node, the journal, and the new one then goes on |

On a machine with far more work than cores, the restored node served after about 40 s.
