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

**Not built.** Bloom filters would save the reads, but at 10 bits a key they grow with history, and a miss is already 2 µs.
An index that has left the page cache costs a disk read for each large run; that was not measured.
