# Full mirrors, far mirrors and large logs

The runs here are single runs of real processes on one busy machine, with payments between two accounts of one node. "Before" is an
optimised build of the first release, and "after" a development build. Distance is a proxy that delays each byte, with no limit on its rate.

## One journal fills a shared mirror

| Option | Why not, or why |
|---|---|
| A quota in the config | It has no safe default |
| An equal share for each client | With a hundred small clients, a large one gets 1% |
| Refuse whoever meets ENOSPC | By then the disk is full for everyone, and so is the log that they share |
| **A dynamic threshold: hold at most four times what is free** | No setting. The largest stops first |

With two nodes on two mirrors of 160 MiB, both mirrors used to exit, and the small node then failed 2,000 payments of 2,000. Now it fails none,
and the large one goes on 1.3 s after the disks are enlarged. It was refused with 54% of the disk in use, not 80%: the room kept for the logs
is large beside so small a disk. A factor of 16 would leave less than that room.

## A log of over 1 GiB

A log reaches about five times its checkpoint, and the stated limits allow a checkpoint of almost any size. So any fixed limit wedges some node, and
the same threshold now guards the mirror's memory instead. With 999,000 accounts of three balances and 1.2 million payments, a mirror held 1.45 GiB.
The node restarted in 61 s, and came back from an empty disk in 102 s.

Still wrong at that size: about 2 s of payments were refused twice in 100 s, at what look like its checkpoints, which are made on the logic's thread.
So were 160 of the first 300 payments after the restore. A start also sends the whole log to each mirror, which writes it as one block while its other clients wait.

## Distance

| With one mirror 200 ms away | Before | After |
|---|---|---|
| The near mirror is killed: payments refused, of 2,000 | 1,092 | 0, at a median of 215 ms |
| It is frozen | 1,100 | 0, at 219 ms |
| The far one is down for 8 s, at 2,500 payments a second: time to catch up | Not in 30 s | 2.1 s |
| It is refilled with 61 MiB | 53 s | 3.1 s |
| 27 MiB are restored from two far mirrors | 26 s | 2.6 s |

Raising the limit on lag would have hidden overload everywhere. Taking the least commit time as the baseline would have excused a slow disk, and
a standing queue. So the round trip is measured with a ping that no disk delays, and only that is taken off. A relay takes the same time off the next hop's
deadline, so the margin for a late Fulfill stays as it was. Eight batches in flight would make a record wait up to two round trips, so a far mirror gets more.

A fixed window of 16 MiB would put 13 s of refill ahead of a commit on a link of 10 Mbit/s. The window follows the delay instead. That case was reasoned, and not run.

## Reading before claiming

A version number in the claim would be cheaper than reading the log twice, but protects nothing once somebody forgets to raise it. Reading has a trap: the
running copy keeps taking its connection back. So the log comes in pieces, and those that have come are kept. A record that is written between the check and the claim is not checked.
