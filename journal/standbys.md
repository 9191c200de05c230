# Standbys

The last primary, the standbys' word, write-offs and `takeover_model.rs` have since been replaced by [one quorum rule](voters.md).

## The problem

A lost machine lost no money, but its processes stayed down until someone restored them. With a hub on it, 87% was delivered after 40 s, with a p99 of 33 s.
A takeover has to end inside a packet's expiry, or what was in flight becomes drift.

## What was chosen

A standby follows the archive at the mirrors, and then does an ordinary start. Nothing new decides what is safe: the epochs did that already.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a standby read, with one connection for each key? | A derived key and a signed introduction; or a number in the greeting | The number. TLS already proves the key, and with a connection for each instance a woken primary cannot push its successor off a mirror |
| Who may start? | A lease from the mirrors; or anyone whom two mirrors tell that the journal is vacant | No lease. Two that start together are ordered by their epochs, and the loser comes back as the standby |
| How is silence measured? | By the mirror's clock; or in its own ticks of 50 ms | Ticks. A mirror that was paused or starved would otherwise blame every client at once |
| How do a hub's nodes notice? | Heartbeats from every node; dialling on suspicion; or an idle connection to the standby | The idle connection. It sends nothing, needs no change in the engine, and works when the old primary's kernel still acknowledges |
| How does the old primary return? | Reset its state; or run the program again in the same process | Run it again. No socket, stream or cached token can outlive the epoch |
| How is a stale read prevented? | A lease on reads; or a commit for each round that answers one | The commit. It needs no clock, and under load a batch is leaving anyway |
| Does a standby follow the log too? | Always; never; or only a long one | Only one of over 8 MiB, since following adds a fourth copy of every commit. Each new checkpoint is replayed afresh, so a start sees the same records as a cold one |
| How is a starved primary told from a frozen one? | A longer silence; more places in a round that send heartbeats; a second connection; or a thread that shares the TLS session | The thread. A longer silence slows every takeover, no place helps in one long computation, and a second connection doubles a mirror's |
| Where do webhooks keep their place? | Each folder; the history; or the log | The log, with a record for the cursor and one for each refused event. The history only grows, and a new row would wake the webhook that wrote it |
| Where are a doomed host's customers in a drill? | Moved at the loss; or elsewhere from the start | From the start. The plan knows which host is lost, so no answer goes with it and the audit keeps every sender |
| Where is the list of mirrors? | Each config; one record; or two records | Two records. See below |

## The model

`crates/journal/tests/takeover_model.rs` has two instances, two mirrors, a spare, two payments, one start, one swap and one emptied disk. All 5.3 million states
have one history. Without any one of five guards the checker finds two:

| Guard taken out | What happens |
|---|---|
| A mirror refuses earlier epochs | Both instances commit |
| A swap takes two records | The old primary commits on its disk and the spare, and the new one on the old list |
| The others confirm the epoch before a mirror is filled | The old primary refills an emptied mirror, and commits there |
| A start asks again after its last promise | It counts a promise that the mirror has since lost |
| The own disk vouches only with the latest epoch | A former primary's disk and a mirror that lagged pass for two good copies |

It leaves out checkpoints, archives, three mirrors and disks from backups. The test with two starts takes minutes, and is run by hand.
The real code passed 1,000 seeds of random pauses, cuts, kills, swaps and bad disks.

## Figures

`machine-loss-small.toml` in the simulator: 300 nodes, each with a standby, 40,000 packets a second, and two of eight machines lost. Seeds 1, 71, 72 and 73 missed nothing.
Every packet was delivered, the longest failover was about 1.06 s, and no takeover was needless.
As a drill it needs more than eight cores: there it delivered 95 to 99.8%, with clean audits, no needless takeover, and failovers of up to 2.6 s.

`scenarios/machine-losses.toml` on real processes, in a development build on one overloaded machine of 32 cores:

| | |
|---|---|
| Delivered, through two losses and a pause of 10 s | 100%, with a clean audit |
| Failover | 1,023 ms at the median, and 1,060 at most |
| Needless takeovers | 0 |
| `tallow handover` under load | 0.09 s for a hub and 0.4 s for a node, with no drift |
| One quiet node's standby | 4 MiB of its own, and 10 ms of CPU where its primary took 520 |

The rest are of `release` builds on eight cores of that machine, while other work kept the others busy. So the latencies say little.
The network has 300 nodes and 8 hubs.

| Standbys | Cores at rest | Mesh CPU for a payment at 20,000 packets a second | A standby's own memory |
|---|---|---|---|
| None | 0.18 | 1,552 and 1,637 µs | |
| Hubs | 0.23 | 1,561 and 1,657 µs | 3.8 MiB |
| All | 1.39 | 1,622, 1,647 and 1,748 µs | 3.7 MiB, beside its primary's 5.4 |

With all, the standbys themselves take 3 to 4% of the CPU. At rest a pair costs 0.4% of a core, nearly all for heartbeats. The run of 1,748 µs refused 14% of its packets as
busy, and the other two none. A lone node that sends as fast as it can pays more: its standby takes 15 to 21% of its CPU to index the history.

Nine handovers in 40 s, of the two busiest nodes and the busiest hub at 10,000 packets a second, failed no payment and left no drift.

`large_node takeover PAYMENTS ACCOUNTS` freezes each primary in turn, and times the standby's first answer:

| The node has | Takeover |
|---|---|
| 10 payments | 1.06 to 1.12 s |
| 1,000,000 | 1.02 to 1.12 s |
| 10,000,000, with its files in memory for lack of disk | 1.00 to 1.13 s, against 1.01 to 1.17 for a new node in turns with it. An earlier run, at a load of 100, took 1.25 to 1.55 s |
| 990,000 accounts | 1.50 to 1.63 s. A restart alone takes about 3 s |

## What failed

- **A mirror replaced by SIGHUP could split the brain.** The first version left the list in the configs. A primary on its disk and the new mirror, and a
  standby on the old two, could both commit. So the log names the mirrors whenever there are standbys, spares or not.
- **A start that fails is not harmless.** Random scenarios found two that claimed an epoch and then stopped: one on a full disk, and one that met an old
  mirror. Each had fenced the only other good copy, and the journal stayed down. An instance now writes to its disk, and looks at the mirrors' logs, before it claims.
  One that is killed in the middle of its start, before a mirror is emptied, still needs `accept_loss`.
- **Replay is silent.** With 1 s for every run, two instances with a long log would unseat each other for ever. A run gets 30 s until its first heartbeat.
- **The client repeated every request at the successor,** which would have made a write-off twice. It now repeats only what has a key or changes nothing twice.
- **An evenly overloaded machine hid needless takeovers.** At five times the load that it carried there were none, because its mirrors' ticks slowed too. With the mirrors given the
  CPU first, as if on machines of their own, there were 28 in 25 s. With the heartbeat's thread there were none, at seven times the load too.
- **Two instances that started together both claimed.** The loser's disk then vouched for nothing, and one old mirror stopped the journal. One that was not the last primary now waits a second.
- **Slow senders were blamed on standbys.** A few had backlogs of 28 s from the first second, but with no standbys too. Their API sockets had 800 KB unread, because an inline batch got only a
  few chunks in a round.

## What is left

One of two mirrors that is spoilt between a new instance's claim and its first write leaves the journal waiting for `accept_loss`. The old primary's disk could vouch
if a takeover confirmed nothing until two mirrors held its log. But a start would then hang on a mirror that refuses writes, and the model does not cover that rule.
The simulator's operator follows the manual if that instance was killed in its start, and the audit must still find nothing lost.

Two standbys of one primary hear of its loss together, and both claim. The epochs order them, but the loser may first commit once. Nothing staggers them yet.
