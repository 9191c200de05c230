# The cost of a commit

**Problem.** A payment waits for a commit at every hop, and one machine gives about 25,000 syncs a second to all its processes.

## Which copies, and which kind of write

`cargo run --release -p tallow-server --example commits -- /tmp 300 100 COPIES`: 300 journals and 6 mirrors on one disk, 30,000
records a second, with one commit in flight as it then was. Three rounds, alternated, on a 32-core machine that others kept at a
load average of 90 to 136. Buffered writes with `fdatasync` are in 5e438bd; for these runs one binary switched `O_DIRECT` off, and kept `O_DSYNC`.

| A commit waits for | Write | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| Own disk and a mirror | direct | 16.9, 18.3, 8.6 | 36, 31, 26 | 7.3, 6.7, 6.8 |
| Own disk and a mirror | buffered | 18.5, 22.4, 11.8 | 38, 53, 38 | 7.1, 6.5, 7.1 |
| **Both mirrors** | **direct** | 2.0, 2.7, 1.6 | 23, 26, 14 | 6.6, 6.6, 6.9 |
| Both mirrors | buffered | 2.8, 22.4, 14.1 | 28, 68, 61 | 7.6, 4.7, 5.5 |
| Two of three mirrors | direct | 3.2, 2.6, 1.5 | 34, 49, 20 | 6.9, 6.1, 7.5 |

- **Both mirrors**, not the own disk as first planned: the median is 5 to 8 times lower for the same CPU. It needs many journals to a
  mirror, or a disk that is shared. `eager = "own-disk"` remains, for a node with a disk to itself and one distant mirror.
- **Direct writes** had the lower p50 and p99 in all six pairs, though the gaps are within what the other load could cause.
- **Two mirrors** stay the default. A third costs little here, since it follows in batches, and lets a process start with one down.
  But it is half as much disk again at the mirrors, and a start that hears only two is open to one with an old disk.

An earlier single round, while the load rose from 61 to 145, put both mirrors *behind* the own disk (p50 38 ms against 29 ms). A
starved process then found both mirrors late and added syncs of its own, which may be why. Now the own disk stands in only when
one mirror is worse than the other.

The same four choices under `tallow drill` (300 nodes, 50,000 packets/s, three rounds) **showed nothing**: the default alone had a
p50 of 28, 381 and 33 ms as the other load came and went. The one quiet round gave 28, 28, 26 and 23 ms for the default, the own
disk, buffered writes and three mirrors.

## Keeping large writes out of the way

The first run on 32 machines had a p99 of 496 ms, and the busiest nodes' commits lagged by over 125 ms. These changes came from reading what
shared a commit's path. Their separate effects were not measured.

| Before | Now |
|---|---|
| One commit in flight, so a record first waited for its turn | Eight (f7d904c) |
| A checkpoint reached both mirrors at once, as one write | It rides in ordinary batches, 32 KiB at a time |
| A mirror copied logs to its other file from half way through a turn | Only at the end, when busy logs have moved on by themselves |
| History crossed the network a second time, 1 MiB at once | A mirror copies it from its own log (89f0bad) |
| A merge of the history's index was synced once, at its end | Every 2 MiB |

A wrong guess: that the checkpoint itself would stall the logic's thread. At 200,000 packets/s on 300 nodes the largest was 0.77 MB and took 2.7 ms.
