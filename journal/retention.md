# Old history

## The problem

A payment kept 420 bytes at each instance and 190 at each mirror, for ever. A start on an empty disk took 2.7 s for each million payments, and payers' names could never be removed.
The logic also looks rows up in about a hundred places, all of which expect an answer at once.

## What goes to the store

Only the last of these was built.

| Option | Why not, or why |
|---|---|
| Read old rows out of the backup's segments, as first planned | A row's length depends on its owner's previous row, and cursors are offsets of rows. Each reader would need a second path |
| Store each stretch's names, and never merge them | An empty disk could answer nothing until it had fetched and merged them all |
| **Store the index's own files, and read them by range** | Pages, searches, statements and events did not change. An empty disk needs one small object. The store holds the history twice, and the segments can rebuild the rest |

Files are dropped by punching holes, so no offset changes and a mirror records nothing new. An ext4 file ends at 16 TB, which is about 80 billion payments.

The plan kept 30 days of archive at the mirrors too. That buys nothing: an empty disk needs the store's index either way. So only rows have an age.
That was wrong while no row is old yet: `retain 3650` made the store indispensable on the first day. Now no edition is made until the first row may leave. Until then, an empty disk starts as slowly as without retention.
The plan also turned retention on by default. It makes the store the only copy, which must be the operator's choice.

Wrong first thoughts:

- **A run's salt and number name it.** Two instances that adopt one edition then give different runs the same name. Each run now has a random token.
- **An empty disk fetches the rows that its edition's disk had.** The first edition comes before any drop, so that was all of them. A test on real processes showed it. It now stops at their age.
- **A standby will soon have indexed as far as the edition.** Not once the traffic stops, so it dropped nothing, in one run of two. The primary now sends the archive that far, and the standby flushes.

## Answering later

| Option | Why not, or why |
|---|---|
| `find` may say "later" | Most of its callers have changed something by then |
| Write the rows that the logic needs again, above the floor | They would be events again, and would be written once more in each period |
| **Name the rows first, and let the request wait** | `find` still always answers rightly, so a row that nobody named costs only time. The node's own notes and open rows stay on the disk |

For one sweep of 140 random worlds, every lookup of a dropped row that had not been fetched printed its caller. The node made none.
A bundle whose receipt must be looked for on the disk could have been refused, but that would cost one payment in a few hundred a round trip to save a read. It waits, with its link's later frames.

Left: a hub's lookups, the node's own notes, and the receipts of outside senders still read the disk on the logic's thread.

## Erasing

The plan gave the day keys objects of their own. But mirrors need them too, and erasing should work without a store. As a chain of hashes they are 40 bytes of the log, which every copy already has.
The price is that the key lingers in old copies of the log for some hours, and that only whole days from the start can go, not one person's.

## Figures

An earlier form of [`size.py`](../tests/history/size.py), with a `release` build and a folder as the store: one sender, one receiver, and no days kept. It is one run, on a machine whose load was about 120, so its rates of 12,600 to 27,200 a second mean little.

| Payments | The sender's disk, MB | Each mirror's | The store | On an empty disk: a new payment; a list |
|---|---|---|---|---|
| 1 million | 195 | 119 | 455 | 0.9 s; 1.1 s |
| 3 million | 240 | 107 | 1,392 | 1.0 s; 1.5 s |
| 6 million | 325 | 102 | 2,579 | |
| 10 million | 465 | 102 | 4,289 | |
| 11.3 million | 520 | | | 0.7 s; not timed |

The sender grew by 32 bytes a payment, with a swing of about 100 MB as stretches leave. By the files' sizes it is 34. After each of the three starts the oldest key paid nothing.
The run was stopped there, after 11 minutes, since the disk was shared and 30 million would have taken 26 GB. A billion payments need 34 GB at each instance, 2 GB of memory, and 430 GB of store.

Segments were cut from 64 MiB to 8, and not streamed: a name holds its object's hash, and a conditional write takes one request. The sender's peak memory was 136 MB in its first million, with editions, where joining had made it about 200.
It was about 270 MB after a start on an empty disk, while the archive since the edition is indexed.

With a backup but no retention, and both nodes' indexes put out of the page cache ten times a second, the first four millions went at 26,400, 23,800, 25,000 and 31,400 a second on ten cores.
The peak memory was 153 MB. The disks then had 1,688 and 769 MB. The p99 was not measured, and the reads that now leave the logic's thread were not timed by themselves.

## Independent testing

A model that wrote none of this found six bugs on real processes.

| Bug | State |
|---|---|
| A remittance whose payee the sender had erased never got its later status | Fixed |
| With the store down, `erase` succeeded, and a restore brought the names back | It now waits for a point |
| Rows were dropped although the store had lost them | Each stretch is now read from the store first |
| After the store is lost, no backup is whole again, since the archive is dropped whatever its age | [Fixed](bugs/no-backup-after-a-lost-store.md): the rows on the disk fill it again |
| After `restore --whole-history`, only the scrub refills the mirrors, and `backup off` does not wait for it | [Fixed](bugs/store-is-left-too-soon.md) |
| `backup set` takes a copy of the store by its names alone | It now reads all of the copy |

All four of the last fixes have since held on real processes, by their scripts. Reading the code then found more:
[an approval](bugs/approving-something-old-stops-the-node.md) and [a hub's loss](bugs/mending-a-hubs-loss-stops-the-node.md) stopped the node while its store was down,
a waiting approval kept names through an erasure, and `retain` began with mirrors of 0873548. The last two are now refused.
A simulated node now halts if it reads a row of the store that it has not sent for. The random world also erases, loses a store and refills mirrors, but rarely: 5, 4 and 1 times in 140 worlds.

Left: on an empty disk, the rows that are to stay there take some seconds to arrive. If the store fails just then, a read of one still stops the node.

## The long checks

These are [`tests/history`](../tests/history), each run once with a `release` build and a folder as the store. The machine had a load of 90 to 160 on 22 cores, and one disk for everything. So only the ratios mean much.

`run size 3 30` keeps no days, and puts the old sender's data folder out of the page cache ten times a second. At each size it alternates with a new sender, five times for 400,000 payments.

| | From 3 million | From 30 million |
|---|---|---|
| Its share of a new sender's rate: the median, and the range | 94%; 88 to 113 | 101%; 91 to 105 |
| The same for a batch's p99 | 101%; 91 to 133 | 95%; 93 to 109 |
| CPU for a payment, in µs: the old and the new | 40.3 and 37.1 | 40.4 and 38.0 |
| Peak memory so far | 154 MiB | 236 MiB |
| Its disk, a mirror's and the store, after those trials | 328, 116 and 2,109 MB | 1,216, 101 and 13,462 MB |
| On an empty disk: it pays, answers its oldest keys, and lists | 0.9, 1.1 and 1.7 s | 0.8, 1.0 and 3.8 s |
| With its site destroyed: what it lost, and when it paid again | 3.8 s; 12.8 s | 0.9 s; 7.1 s |

Every key arrived once and was charged once. The last row's times are from before [the start stopped pausing](bugs/start-crawls-on-a-busy-machine.md).
No commit was held back by the index's backlog. But 154 of 366,664 took over 100 ms, 114 of them within four minutes, and a merge's share of the disk was not ruled out as their cause. None did in the trials at 30 million.
An earlier run, stopped at 10 million to add the restore, had 99%, 68% and 103% of the rate at 3 million, and peaked at 259 MiB.

No cap on memory was set. Emptying the cache stood in for one, and the peak shows the room: at about 3 bytes a payment, 512 MiB last for roughly 100 million.
By these figures a billion payments need 35 GB at each instance, 420 GB of store, and 2 GB of memory, or twice that during the largest merge.

`run hour 60` made 3.6 million payments. By a line through samples 5 s apart, the sender's disk grew by 35.2 bytes for each, and the receiver's by 35.9. All four mirrors stayed between 39 and 84 MB, with slopes of 0.0 and 0.6 bytes.

`run kills` killed a node before and after ten kinds of step, and at ten moments of an erasure. The backup verified each time, and after a restore all 118,500 keys had paid once. Its first try waited in vain for a file of kept rows, since it had made no row that stays.
The freeing of a file's blocks and the deletion of old points have no kill of their own.
