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

[`retention.py`](retention.py), with a `release` build and a folder as the store: one sender, one receiver, and no days kept. It is one run, on a machine whose load was about 120, so its rates of 12,600 to 27,200 a second mean little.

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
