# Standbys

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
| Does a standby follow the log too? | Yes; or fetch it at the takeover | It fetches. Following would add a fourth copy of every commit. A journal with a very large checkpoint pays for this in a slower takeover |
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

It leaves out checkpoints, archives, three mirrors and disks from backups. The test with two starts is written, and has not been run to its end.
The real code passed 1,000 seeds of random pauses, cuts, kills, swaps and bad disks.

## Figures

`machine-loss-small.toml` in the simulator: 300 nodes, each with a standby, 40,000 packets a second, and two of eight machines lost. Seeds 1 to 4 missed nothing.
Every packet was delivered, the longest failover was about 1.06 s, and no takeover was needless. The p99 was over 250 ms for two or three seconds at each loss.

`scenarios/machine-losses.toml` on real processes, in a development build on one overloaded machine of 32 cores:

| | |
|---|---|
| Delivered, through two losses and a pause of 10 s | 100%, with a clean audit |
| Failover | 1,023 ms at the median, and 1,060 at most |
| Needless takeovers | 0 |
| `tallow handover` under load | 0.09 s for a hub and 0.4 s for a node, with no drift |
| One quiet node's standby | 4 MiB of its own, and 10 ms of CPU where its primary took 520 |

Not measured: real machines, the cost of heartbeats at 3,000 nodes, needless takeovers at twice the load, and a takeover after ten million payments.

## What failed

- **A mirror replaced by SIGHUP could split the brain.** The first version left the list in the configs. A primary on its disk and the new mirror, and a
  standby on the old two, could both commit. So the log names the mirrors whenever there are standbys, spares or not.
- **A start that fails is not harmless.** Random scenarios found two that claimed an epoch and then stopped: one on a full disk, and one that met an old
  mirror. Each had fenced the only other good copy, and the journal stayed down. An instance now writes to its disk, and looks at the mirrors' logs, before it claims.
  One that is killed in the middle of its start, before a mirror is emptied, still needs `accept_loss`.
- **Replay is silent.** With 1 s for every run, two instances with a long log would unseat each other for ever. A run gets 30 s until its first heartbeat.
- **The client repeated every request at the successor,** which would have made a write-off twice. It now repeats only what has a key or changes nothing twice.
