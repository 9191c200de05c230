# Who votes

## The problem

At 0873548 a commit needed all copies but one, of the own disk and two or three mirrors. With a standby, "the own disk" is another disk after each takeover.
Three mechanisms patched that: only the last primary could start after a mirror's restart, the standbys gave their word that no later run had served, and a primary wrote lost mirrors off.
Twelve bugs were open, and a safe node took five machines. Two of the bugs lost confirmed payments with one bad disk.

Putting that code on three machines was not safe either. With the standby's machine put back, its word let a fenced primary confirm in 3 runs of 3 (`restored-machine-vouches-for-fenced-primary`), and in 0 of 4 with the folder's vote taken away.

## Options

| Option | For | Against |
|---|---|---|
| **The folder votes only without standbys** (chosen) | A trial added 51 lines and deleted 238. A node without standbys commits as before. Three machines | A standby needs three mirrors |
| One kind of replica | One rule | It loses the mirrors' shared sync, which makes commits 5 to 8 times quicker ([commits.md](commits.md)) |
| A Raft library | Not ours to write | It assumes that no disk goes back, so witnesses and polls would still be ours |
| Three mirrors for every node | One branch fewer | A migration for everyone |
| More patches | No upgrade step | Each earlier one had opened the next bug |

Others promise no more. etcd says to remove a member that lost data, and not to restart it from a backup. TigerBeetle wants a machine for each replica, and stays down when too much has failed.
PostgreSQL's synchronous replication can lose data if both servers fail, and openraft calls a lost log undefined.

[The rules](../docs/internals/journal.md#voters) are in the manual. Each old "no rule can tell these two histories apart" was true. But where two histories look alike, waiting is safe in both, and only two bugs leave nothing to wait for.

## The model

`crates/journal/tests/model` has up to three runs, two payments and two bad disks in turn, with twins, swaps, vouching and a primary of 0873548.

| Case | States | Loss |
|---|---|---|
| Three mirrors, two runs; three runs; three with slow polls | 1.0, 0.9 and 7.7 million | None |
| The folder and two mirrors, with a twin; and three mirrors | 1.3 and 0.4 million | None |
| Four mirrors; without the clock; five mirrors | 70, 21 and 28 thousand | None |
| An upgrade under an old primary | 68 thousand | None |
| A swap in a takeover; in two; the folder's leaving | 15, 16 and 8.7 million | None |
| Restarts and vouching | 42 million | None |
| Without any one of 15 parts of the rules; with two bad disks at once | 2 thousand to 1.2 million | Each |

It found that beside three mirrors the folder must not count in the poll before a refill, since a twin may have its seat.
It leaves out checkpoints, archives, gateways, first starts, `accept_loss`, hubs, swaps that change the number of voters, timing and progress. It assumes that lost time is noticed.
Reading the code against it showed one more hole in 0873548: a mirror whose promise came after a start's last question was written to without a poll.

## The price

Three voters with one away now wait when another restarts, where the standbys' word or a write-off went on. Five fixed bugs' scripts met that, and hold with four mirrors on the same machines.
So that nobody ends up with fewer copies, a mirror takes the folder's place on its machine, and the upgrade refuses to go on without it. The machine is known by its host in `public_address`, since an old primary reports no boot id.

A stopped node no longer takes a new mirror from its config in the place of a lost one. That was an operator's word in disguise, and a way for an old file to change the voters. It is now `tallow vouch` and `tallow mirrors add`.

## A restart just after a machine is lost

In a simulated bad hour of 375 nodes with restarts twelve times as often, a mirror restarted 3 s after a machine was lost. 27 journals had a voter on each, and asked for `tallow vouch`.

The wait is needed. The silent mirror and the restarted one may have served a standby, and the restarted one may have been put back. That is one bad voter and a cut, and the primary sees the same in both histories.
The model loses a payment without `Witness` or `PollBeforeRefill`. The wait ends by itself when the machine is back, even with an empty disk.

But the journals were open to it for longer than needed. A spare came in 8 s after the loss: 3 s until the mirror counted as behind, and 5 s more. By reading it was 15 s for one that was idle, or whose connection had filled.

| Option | Why, or why not |
|---|---|
| **Replace a mirror that has owed an answer for 2 s** | Chosen. It changes no rule of the model. A crash closes the connection, so a mirror that is restarted keeps its 5 s |
| Drop the silent voter at once, and go on with two | Both then hold everything, so either may restart. But if it was only cut off and another is destroyed, a restore is needed where a takeover would do |
| Believe a mirror that comes back with all that this run gave it | It can still have forgotten a later run |
| Have the spares promise too | Starts would depend on them, and a takeover would still lack the last commit |
| Four mirrors | They never wait. It stays the operator's choice, at a third sync for each commit |

With the other changes [after a takeover](bad-hour.md#after-a-takeover), that run went from 1,931 bad payments to none, and no journal waited.
What is left is a restart from about 1.5 s before a loss until 2 s after it, plus the time to fill the spare.

## A mirror that dies in the middle of a start

A mirror that lost power between a request and its answer held a start up for 5 s. Only a write shows that such a connection is gone, and a start sent nothing until its patience ended. A start or a poll now asks again after 0.2 s, and then ever more rarely.

## The grace of a takeover

A start waits 0.5 s for the last mirror. On three machines that one is always lost with the primary, so every such takeover took 1.52 s. Witnesses now do without a mirror that was silent all through the rehearsal.

## Lost time

The first plan had the mirror drop its own witness flag when a write's time was 2 s ahead of its count. That misses writes which waited in a connection while the machine was put back: their times are old too.
So the mirror only counts and reports, and the run judges every report, the answer to a write included. The count is set again only after a poll. A false alarm, as when the primary itself was paused, costs one round trip.

Each run carries the clock on from its witnesses. With a clock for each run, a mirror that was put back to before a takeover could not be compared with any other.

Watching the mirror's own clock for a jump would have passed the test, which freezes a process. It would not notice a virtual machine, whose clock goes back with it.

## The operator's word

The file `not-restored` outlived its moment: a standby that was cut off kept it through a later restore. `tallow vouch` is refused unless it ends a wait there and then, and lapses when any mirror connects.

## A folder that comes back

A twin on an empty folder started 0.7 s after one mirror had restarted, so it had one witness, and recorded that it had heard "the folder". The fenced run then wrote a batch to the real folder alone,
and the next start there waited for `tallow vouch`. A hub's roll call waited for that node. That is one bad voter and a restart, so it is inside the fault model. The checker's upgrade form met it in about one run of three.

| Option | Why, or why not |
|---|---|
| Keep the wait, and have the checker vouch | One bad voter would cost an operator's word, not only time |
| An empty folder does not count as heard | A confirmed last commit then passes for a tail, and a twin on a cloned disk still waits |
| A fenced run notes what it had not confirmed | One that is killed or cut off writes nothing |
| Write the folder only after a mirror | Two syncs in a row whenever the folder stands in for a mirror |
| **Each write to the folder names the last committed batch** | Chosen. The wait and its stage are deleted. It costs one more sync when a journal falls idle with a batch in the folder that was written before its commit, and nothing waits for that |

With two bad voters, a commit that was confirmed within one sync before a crash now passes for a tail. It is saved to a file.

## A hub's roll call

One snapshot puts back all the voters of one machine, which is the default layout. Such a hub gave up on absent nodes after at most 34 s, and took orders on old data. It now waits for all, or for `vouch`.
A member that stays away can therefore stop it at each reboot until the operator speaks. That is the price of one machine: on three, the limit stays.

## What is still lost

Two bad voters at once lose what only they held ([loss-that-no-hub-heard](bugs/loss-that-no-hub-heard.md)). A commit from the last half second, on a copy that a start never heard, looks like any crash's tail,
so it is saved to a file before it is overwritten ([unheard-copy-loses-last-commit](bugs/unheard-copy-loses-last-commit.md)). Saving that copy's whole log would need no offset into the archive, but would leave megabytes behind at many ordinary takeovers.

## Slow machines

The trial's p99 in ms, over three runs of 10 s at 2,000 payments a second, on four shared cores:

| Case | 0873548 | Trial |
|---|---|---|
| Calm | 39 to 73 | 30 to 226 |
| A killed primary | 126 to 191 | 112 to 262 |
| The primary and one of three mirrors have syncs of 200 ms | 11,532 to 12,250 | 57 to 116 |
| `handover` with one packet at a frozen peer | 4,314 to 4,772 | 494 to 635 |

As built, with a handover that drains for 0.3 s, that last p99 was 523, 505 and 377 ms, against 4,256, 18,005 and 4,478 for 0873548 on the same crowded machine. No payment was lost or doubled.
At b268a691 it was 488, 389 and 511 ms, where a calm run had 55. On cores so crowded that a calm run had 853, it was 1,222, 858 and 870.
A relay that handed over in the same way paused for 0.47 to 0.59 s, and no lane drifted, in 7 runs of `handover-waits-for-frozen-peer`.

## A wrong guess in the build

A mirror that was claimed again on the same connection was never sent a first heartbeat while commits kept coming, so it would have given a frozen primary 30 s. No test of the journal saw that. The random world did, in 2 seeds of 140, as a standby that called that mirror behind.

## Edges of the rule

- With standbys, a log of 0873548 is adopted only when every mirror has promised, since that release refilled mirrors on weaker proof.
- Before it claims an epoch, a start knows only the history that its folder has. So an old folder's config that opens an account which was closed since may be refused only after an earlier copy has been fenced. The start then logs the refusal, and goes on.
- A standby that follows a long log replays each new checkpoint whole. A takeover in those seconds waits for that.
