# Timers that ride with other work

**Problem.** Among [light nodes](light-nodes.md) a payment wakes nodes about 30 times where six would do, and each wake-up runs cold. A trial that put empty batches, stamps, captures and small top-ups off for 10 s
saved 10% of the CPU, and the same for closing batches and the third copy saved 3%. But a hub must hear of new history within half a second, members must get a stamp within 2 s, and no lane may wait longer for credit.

**State.** [The patch](riding-timers.patch) is **not applied.** It compiles, and its drills and simulations had clean audits. **No test has run on it,** not even its own four, and nor has Clippy. It saves about a tenth of the nodes' rounds and 3% of the CPU,
which is far from what is wanted. The docs are not rewritten for it.

## The design

Where a promise sets the latest time, the work can only ride by going *earlier*. So after a pause it goes at once, in the commit of the change that called for it. A busy node keeps today's pace.

| | Change | Where | What it costs |
|---|---|---|---|
| 1 | A stamp rides with the answer to a batch. Each member has its own 2 s, and there is no broadcast | `ledger/src/stamp_turns.rs` | More stamps are sent, and the hub has up to ten timers a second |
| 2 | A node journals a stamp with a commit that is coming anyway. Otherwise it has eight commits saved up, and one more every 10 s | `hub_client/new_stamp.rs` | **An idle member of a busy hub has its stamp on disk within 13 s, where it was 1 s.** New runs and decisions do not wait |
| 3 | An empty batch goes with the history's commit, three at once after a pause. A mere move of a balance waits its half second | `hub_client/empty_batches.rs` | More empty batches |
| 4 | Earnings are captured at once if the account has had no batch for 2 s | `credit/mod.rs` | Scripts that act before a capture may no longer set up |
| 5 | Small top-ups go at once if none has gone for 10 s, unless the account is tight | The same | |
| 6 | The third copy is written when the closing batch has committed | `process/copies.rs` | More writes |

## What was measured

[A probe](riding-timers-probe.patch) goes on top. It counts rounds by their first cause, in a shared table of 8 MiB that `PROBE` names. `X1=1` to `X6=1` turn the changes off, 1 and 3 only approximately.
The drills were `ten-thousand.toml` with 40 nodes, 4 hubs, 12 methods, 12 countries and 400 packets a second, counted from the 20th second to the 50th. `X0=50` fixed the load that pacing sees.

They ran three at a time, unoptimised, on three cores that other work kept over 95% busy, but for one pair. **So the CPU says little, and even the counts move:** a process that waits for a core merges its rounds.
Each row is one run. Those with one change ran later, with longer waits, and have no control of their own. So no change's gain alone is established.

| For each payment | Nodes' rounds | Commits | Context switches | CPU, µs | p50, ms |
|---|---|---|---|---|---|
| None | 46.1 | 19.2 | 400 | 30,034 | 55 |
| All six, beside it | 41.4 | 18.4 | 380 | 29,176 | 62 |
| All six, and mirrors gather for 5 ms (`X11=5`), beside it | 42.0 | 18.5 | 368 | 29,436 | 56 |
| None, later, with the cores 57% busy | 51.5 | 20.1 | 393 | 26,540 | 12 |
| All six, beside it | 46.0 | 19.5 | 379 | 25,618 | 13 |
| Only 1 | 43.0 | 18.6 | 376 | 33,373 | 81 |
| Only 2 | 43.9 | 18.4 | 374 | 33,489 | 84 |
| Only 3 | 42.3 | 17.9 | 365 | 32,584 | 93 |
| Only 4 | 45.5 | 18.9 | 386 | 33,033 | 69 |
| Only 5 | 45.1 | 18.9 | 387 | 32,323 | 73 |
| Only 6, in which 0.2% were not delivered | 44.6 | 18.9 | 391 | 33,060 | 66 |

Too few journals called for mirrors to gather, so the third row tests nothing. The locked capital did not change. The causes in the first two rows say more:

| Rounds of nodes for each payment | None | All six |
|---|---|---|
| The payment's own frames, marks and notices | 7.0 | 7.0 |
| A commit's answer | 11.2 | 9.8 |
| The hubs' timer | 3.4 | 1.7 |
| A stamp alone | 1.9 | 0.4 |
| The third copy's timer | 1.4 | 0.8 |
| Answers to empty batches | 3.6 | 3.7 |
| Hubs' other answers, and news | 5.5 | 5.3 |
| Pings and their timer | 3.4 | 3.7 |
| Commits that may wait, their answers, and the own disk's | 3.6 | 3.9 |
| Prices, other requests and the rest | 5.2 | 5.1 |

Three of the timers' causes fell by 3.8 rounds together. **What hubs say is now the largest waste: 9 rounds.** Empty batches rose from 4.5 to 5.0 a payment, since each hub of a node gets one.

Two ways of measuring failed. In the simulator, 80 nodes went from 54.7 rounds to 51.8, but its logs of 1 KiB make a third of all commits pieces of checkpoints: give it `Sizes::REAL` first.
Two drills of 50 nodes at 1,000 packets a second overloaded the cores, and delivered a third.

## Next

1. Run the engine's, the ledger's and the lab's tests, 400 seeds, and `tests/bugs`. Decide whether change 2 may stand. Then measure each change alone on quiet cores, with 300 nodes.
2. **Let hubs wake nobody who is not waiting.** It is not built. A node would read its hubs first in every round, and at least every 2 s, and be woken by them only while a lane lacks credit, the account is short or an order is blocked.
   The hub must mark deposits as urgent, or they show late. One untried way is `SO_RCVLOWAT` on the node's socket, with urgent frames padded past it. The simulator's network needs the same notion.
3. Let an idle link's ping ride with another's, and a lazy write's end wake nobody. Neither is built.
4. Gathering for longer at mirrors and gateways (`X11`, `X12`) gained 12% in the earlier trial, with hubs at 20 ms, for 15 ms at the median. It needs over 60 journals at a mirror to show. A hub that gathers delays urgent top-ups.

Heartbeats, standbys' polls and watches were left alone, since they decide takeovers.
