# A large node

Nobody had run a node with a million accounts, a file of two million rows or a history of four million. The `large_node` example
does, on real processes with two mirrors each, while one payment at a time goes to a peer.

```sh
cargo build --release --bin tallow --example large_node
target/release/examples/large_node accounts 999000    # or: closed 100000, file 2000000, history 4000000, config 100000
```

All figures are single runs of release builds, on a 32-CPU machine whose load average was 30 to 85. So wall times are long and
noisy, and CPU time is given beside them. With nothing else asked of the node, its slowest payment took 40 to 70 ms.

| | 6e2f396 | Now |
|---|---|---|
| 999,000 funded accounts: memory; peak | 4,445 MiB; 5,874 | 639 MiB; 773 |
| Their restart | 12.6 to 27.5 s (10.2 to 12.7 of CPU) | 2.8 to 3.5 s (2.9 to 3.7 of CPU) |
| Slowest payment while they are opened | 1,457 ms | 111 ms |
| `account add` among them; slowest payment | 12.9 s; 1,258 ms | 0.08 s; 40 ms |
| `GET /v1/settings`; slowest payment | 4.5 s; 2,359 ms | 1.6 s; 43 ms |
| `tallow accounts`: the command's memory | 2,066 MiB | 31 MiB |
| 100,000 opened, emptied and closed, after a restart | 382 MiB | 26 MiB, where an empty node has 22 |
| `pay --file` | 700 rows a second | 30,000 |
| 2,000,000 rows under `ulimit -v` of 1 GiB | Aborts | 67 s (34 of CPU), 191 MiB |
| `payments --limit 1000000` | 38 s, 3,516 MiB | 7.8 s, 116 MiB |
| Export of 4,000,000 (CPU of the node and the command) | 70 s (35 and 19) | 9.8 s (29 and 19) |
| A reload with one edit among 100,000 filed accounts: slowest payment | 833 ms | 53 ms |

## Accounts

Each account had a `BTreeMap` of balances to itself, and the smallest such map has room for eleven. Its terms were held by the engine
and again by the API, and were cloned whole to answer `GET /v1/settings`, which most commands asked for.

| Change, each on top of the last | Memory | Slowest payment while opening | Restart: CPU, peak |
|---|---|---|---|
| 6e2f396 | 4,445 MiB | 1,457 ms | 10.2 s, 5,110 MiB |
| One map of counters, and terms shared with the API | 671 | 1,671 | 8.2 s, 1,652 |
| A checkpoint is written from a snapshot, a piece at a time | 686 | 395 | 4.5 s, 1,452 |
| A start sends the copies only what they lack | 673 | 99 | 4.3 s, 1,051 |
| Packed checkpoints, and batches shared in place of copied | 639 | 111 | 2.9 s, 755 |

The load differed between rows. The third row's fall in CPU is that and an inlined comparison of names, not the snapshot. The fourth
row's gain is in wall time, from between 6 and 24 s to 4.3 s, and in about 700 MB that are no longer written.

The maps are `imbl`'s persistent B-trees. One property serves the checkpoint, the settings, the trial of a reload and the API's
directory: a copy is free. Paging each of those by name would have needed no library, but a checkpoint read over many rounds would not
be of one moment, and replay adds to counters. Accounts on disk behind a cache would start at once, but would put a read in the way of a
payment. Neither was built.

A closed account that is empty becomes one entry in the history, under its name in lower case. That entry refuses the name and its
twins, and the account's rows and keys were on disk already.

A start used to write its whole log again under the new epoch. Two logs of one epoch agree on the batches that both have, so a copy
that holds the start of the adopted log needs only the rest and the new epoch, which still arrive in one write.

## Files and lists

A file went as 32 single requests at a time, so its rate was 32 over a payment's latency. A fixed window of thousands would time out
large payments on a thin lane, and a failed row needs a new key. So the window is what was paid in the last second, in number and in
value. It uses finite batch requests, since one endless request would hang behind a proxy that buffers.

An export spent 13 µs on each row, one step after another. A page now names the next before its own rows are looked up, so the steps
overlap. That alone gained nothing here: 80 s. On a busy machine each wake-up waits for a time slice, and a page of 1,000 rows needs
five. With pages of 10,000 it takes 9.8 s. Only the operator gets those, since an unread page stays in the node's memory.

## Stalls

Samples of the logic's thread, cut at each wait, showed what its long rounds did.

| Cause | Round, ms | Cure |
|---|---|---|
| A reload that adds 100,000 accounts | 1,100 | It compares 4,096 accounts or makes 512 edits in a round. The slowest payment took 25 ms, and 19 with one edit |
| The end of a checkpoint freed every node of the maps that had changed meanwhile | 31 to 42 | A snapshot lets go of each entry as it passes |
| Each piece of the archive was found by reading the whole log, at the node and again at each mirror | 10 to 16 | A replica counts its groups' bytes, and searches from the end |
| The archive stood still during a checkpoint, and then moved 6 MiB at once | 15 at a mirror, and a write of 34 | It moves on meanwhile |
| A lookup held the last reference to a merged run of the history, and so freed its pages | 25 | The flush's thread outlasts it. Not measured |

A reload still tries all its edits before it makes any. Making them in one commit, over many rounds, would have held back every other commit. So a large one
can be cut short by a crash, and the next start finishes it.

After the first four cures, the slowest payment while the accounts were opened was still 62 ms on a quiet machine, and 86 ms just after. That was not traced
there. On a busy machine, the longest rounds were now waits and not work, and single writes took up to 47 ms. With all five, in one run of a `dist` build of
d8d37ca on a quiet machine, it was 34 ms, and 34 ms during the reload.

## Restarts

On quiet machines a start took 1.5 to 1.7 s in two runs, and 2.4 to 2.8 s in the last, of d8d37ca. That one peaked at 950 to 1,120 MiB against 860 to 930,
so its log was probably longer, but a regression was not ruled out. Half of a start is inserting into the two maps, mostly the log's tail in no order.
After every account had been rewritten several times, the two files of the ring had grown to 500 MB each, and a start took 1.9 to 2.4 s, a quarter of it reading them.

| Option | |
|---|---|
| A checkpoint after once its size, not twice | It shortens the tail, but doubles what a busy large node spends on checkpoints. Not built |
| Gather the tail's accounts, and insert them in order | Other records read them in between, so it needs a second map. About a quarter, by estimate. Not built |

## What is still slow

- A start often misses 2 s, and its memory has peaked at 1.3 GiB.
- In one run of three, commits took up to a second for 14 s while a test suite was starting its nodes on the same disk, and payments
  were refused as `busy`. It did not come back without the suite.
