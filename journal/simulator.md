# The simulator and the audit

## What the simulator found

Each engine bug has a test in `crates/lab/tests/simulator/found.rs` that fails without its fix. Seeds change as the draw does,
so these numbers hold only for the parents of the fixes.

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 1544 | After a cut, every bundle on one link got R02, for good | The peer's clock was read only when a link fell quiet. The one reading had waited out the cut, and the retries kept the link busy | Read it again at once after a slow Pong (3439492) |
| none | Found while reading that code, then reproduced: a link that is never idle for 20 s stops working after 116 minutes | A reading ages by 1 part in 2,000, which had eaten the whole expiry | Read it every 20 s, busy or not (3439492) |
| 6076 | A maker with no live price could not pay, though another maker could convert | The search gave up when the refused path came out cheapest again, and a refusal was worth only three hops | Widen the detour once (d0d1018) |
| 83, 1887 | With three mirrors, all up, confirmed commits were lost | A start took the first two answers: one mirror with an old disk, and the one that follows in batches | Wait half a second for the third. Its test is in `crates/journal/tests` |

With three mirrors, an old one and one that was down could still lose commits, until a commit took three of the four copies
([replication](replication.md)). No seed has lost a record with the default of two.

## What it found in the witness

Most early alarms were the witness's own mistakes. Each taught something true of the protocol.

- **One id can have two values.** A maker that crashes converts the re-sent bundle at its new price, and the next hop answers
  from what it kept. This failed 6 of the first 300 seeds. The witness now keeps the least value that it saw for an id.
  The difference was real, and went either way, until a Fulfill came to carry the value that was counted.
- **An honest peer's `Forget` is not final.** It relays a hostile node's replay under the same id. With any hostile node in the
  plan, the witness forgets nothing.
- **A Reject does not mean that nothing was counted.** A sender that was down for over 20 s sends its bundle again, to a peer
  that has dropped the Fulfill. Every repeat now widens the upper bound.
- **A release can come between a bundle's check and its leaving**, since a sender's bundle waits for the disk. Rule 2 is
  audited against `funded` alone.
- **A deadline may come from an older reading of the peer's clock** than the last one on the wire. The witness allows for
  what recent readings have gained. This failed 3 of 60,000 seeds.
- **A snapshot that waits for its commit was never used**, so a node killed meanwhile may take it again (seed 3107).
  The witness keeps a number across a crash only from the round in which its snapshot comes into use.
- Counting distinct Fulfills heard across a crash was built and then removed. Replays made it unsound, and without it `heard`
  is looser only by what was in flight at a crash.

The wire alone cannot tell whether a Fulfill that a node heard just before a crash reached its disk, so it would hide drift.
The audit therefore takes the lower of `heard` and the node's own `owed`: a node's word counts only against it.

## Resuming links, against rejecting on disconnect

`tests/broken-rules/quick-restarts.toml` has 60 nodes, round trips of 20 to 80 ms between countries and 5,000 packets a second.
It cuts the power of 40 nodes, the busiest and makers among them, for 0.5 to 2 s. The other design is the patch
`reject-on-disconnect`: when a link breaks, all that was sent on it gets T01. Both ran at 4c18c71, and delivered every packet.

| Seed | Design | In flight at the kills, USD | Drift, USD | Share | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|---|---|---|
| 1 | resume | 2,259 | 0.05 | 0.002% | 89 | 2,048 | 2,982 |
| 2 | resume | 2,017 | 0.01 | 0.001% | 79 | 1,196 | 2,753 |
| 3 | resume | 971 | 0.02 | 0.002% | 79 | 1,917 | 3,015 |
| 1 | reject | 3,850 | 1,542 | 40% | 90 | 1,606 | 2,261 |
| 2 | reject | 3,194 | 832 | 26% | 80 | 942 | 2,130 |
| 3 | reject | 1,265 | 155 | 12% | 79 | 1,802 | 2,261 |

Resuming meets the target of 1%, and stays. It costs 0.1 to 0.4 s at p99 and about 0.7 s at p99.9, because a payment waits for
a node that it could have gone round. The shares for rejecting are too low, if anything: a sender that gives up says nothing on
the wire, so its witness still counts that bundle as in flight.

Resuming helps only within the expiry, which is 4 s at the last hop. When 50 of 300 nodes were down for 5 s, 62% of their
729 USD in flight became drift. The worst lane lost 3% of its bound.

## Breaking the rules on purpose

Test doubles around a node cannot break rules inside it, such as counting twice, and a switch in the engine would be reachable
in the product. So `tests/broken-rules/run.py` patches a copy. A build for each fault would be 19 builds, so all go into one
and a variable chooses. The unbroken copy must pass the same runs first, and a panic does not count as a catch.

| Rule | Fault | Caught by |
|---|---|---|
| 1 | fund over the limit | 384 of 400 seeds |
| 1 | top up by captured | 43 |
| 2 | send without credit; send over the cap | 54; 45 |
| 3 | trust the peer on credit; admit over the cap | 7; 6 |
| 3 | revive re-sent packets unchecked | 2 |
| 3 | a late notice undoes a release | `releases.toml` |
| 4 | count a wrong preimage; late Fulfills; duplicate Fulfills | 6; 19; 78 |
| 4 | answer before durable | 9 |
| 4 | forget duplicates over a restart; a new id for a re-sent Prepare | `quick-restarts.toml`, as drift |
| 5 | capture unearned | 385 |
| 5 | release what is in use; release before journalling | `releases.toml` |
| P3 | ignore the minimum | 43 |

- [Forwards are not journalled](forwards-are-not-journalled.md), so there is no Reject to leave out of the journal. Reviving
  re-sent packets without rules 2 and 3 is the same fault in this design.
- The two faults caught as drift pay nobody twice, because the receiver takes each part of a payment once. They raise that
  scenario's drift from under 1 USD to hundreds or thousands, which misses its `[expect]`.
- Releasing before journalling is patched as a release that a restart forgets. The real window is one commit long.
- Releasing what is in use was missed at first: the capture came earlier in the batch, and the hub refused the release.
  The fault now holds the capture back.
