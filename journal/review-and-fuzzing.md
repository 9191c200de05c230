# Review and fuzzing

A model that had written none of the code read the engine and the ledger, looking for lost money, wrong answers, panics and
unbounded growth, while the targets in [`fuzz/`](../fuzz/README.md) ran.

## Fuzzing

libFuzzer on stable Rust, with debug assertions and overflow checks and no sanitizer, on a shared 32-core machine.

| Target | Executions | Core-minutes | Edges | Result |
|---|---|---|---|---|
| `ilp` | 20,552,163 | 3.5 | 1,278 | Nothing |
| `snapshot` | 4,821,151 | 3.5 | 841 | Nothing |
| `hub` | 1,206,036 | 3.5 | 2,711 | Nothing |
| `gossip` | 399,048 | 3.5 | 2,745 | Nothing |
| `journal` | 831,451 | 17 | 3,500 | Nothing |
| `mesh`, at first | 109,473 | 23 | 13,522 | 25 timeouts and one false alarm |
| `mesh`, after the first fixes | 427,657 | 50 | 14,613 | Nothing |
| `mesh`, after all of them | 62,172 | 20 | 14,685 | Nothing |

Random bytes cannot guess a bundle's id, a preimage or a signature. So `mesh` runs real nodes and damages their frames in passing.
That reaches the handlers, at only about 150 executions a second on a core. These are short runs, and `mesh` was still finding new edges.

No input reached a panic in the product. The one timeout that was read was a payment to the same node in 140 million packets, under
a harness that ran rounds until none was left. Both now have a bound, and all 25 inputs finish. The false alarm was a maker's last
price, which is not journalled while it has nothing open.

## Found by reading

Each has a test. All but the last two rows' failed before the fix; those two test the new rule alone.

| Fault | Fix |
|---|---|
| An ILP packet of over 512 bytes for a client got F00: its weight against the caps was read as its number of parts | Count the parts |
| The next hop could answer 1,000 tiny packets at once with 32 KiB each. That was journalled and queued upstream, and closed an honest link | A budget for bulky answers. Over it, the preimages or the code travel alone |
| A streamed payment never shrank for its own node's lane, nor below one packet for another's | It halves for either, down to 1/256 |
| A peer could hand a client a destination that is not an ILP address | F01 |
| A balance past 2^100 made the journal unreadable | The record has no such limit |
| A payout that was paid unheard stayed pending if the hub was busy at the first asking | Ask again |
| A hub without lanes could be swapped for another under its payouts and statement lines. With lanes, a mistyped key could never be corrected | The key is fixed once money has moved |
| A hub could be given a peer's key | Refused |
| A hub restarted with fewer decimals, or without an asset, stranded its holds | It stops and says so |
| Four balances, even of one customer, could fill every payment slot with dust for a receiver that never answers | An account holds no more than it leaves free |
| One peer could fill the room for re-sent bundles after a restart, and delay all retries by seconds | The same rule for each link |

The black-box checker found three more: a payer could [owe more than its payee had earned](forwards-are-not-journalled.md) after a
repeated conversion, or after a replay, and a payment that timed out before any attempt gave no cause.

One guess was wrong: that halving could leave a stream's last bundle too small for the fee. No test showed it.

## F04 in the price flood

In one simulated run 13 of 119,842 payments failed with F04, some of them long after the 5% jump. Eleven had been accepted within
about two seconds of it, and the best route then gave 3.8% under their minimum. So they were quoted at the old price, and rightly refused.
They ended up to 28 s later, because a sender keeps trying while some maker with no live price might come back. The other two were
exactly 20% under, which is a step that the lying makers use. Which of the two quotes was the lie was not traced, and a later run had
no such failure.

## A second review

Another model, which had written none of them, read the changes from 76f37c8 to 773986d. Each fault has a test that failed first.

| Fault | Fix |
|---|---|
| A short relay that restarted set its reserves afresh, and they refused a re-sent bundle that the next hop had counted. In the test it lost 299.97 USD | A re-sent bundle may use the reserve |
| A Pong was timed from the latest Ping, and a peer that was behind got one every 150 ms. On a busy link of 320 ms, one stall left it counted as behind, off and on, 15 s later. A round trip over 750 ms was always late | One timed Ping at a time, and lateness is judged against the whole round trip |

The second showed only in a test of one link. Three simulated meshes with round trips of 320 to 400 ms delivered the same with and without the fix.

Three checks were weaker than they should be.

- The simulated disk never crashed between a log file's truncation and its write, as the real one can. It does now, and nothing failed.
- An overspender had stopped copying re-sent bundles to accomplices. It copies them again. With 100 nodes that made two to three times the tries,
  and the simulation took 34 and 45 s against 27 and 32. With 300 nodes two fresh seeds delivered 100% and 99.97%, in 180 and 230 s,
  and a drill delivered 100%. All had clean audits.
- The window's test said nothing of an overload's first 2 s, where the allowance's had begun at 0.5 s. It now does too, but the window takes
  1.3 s to let go, and the allowance took 0.5 s. Growing it eight times as fast whenever no spell of busy answers was under way made a sole relay
  in a fivefold surge deliver 42 to 44% against 49 to 50%, so the slower growth stays.

The audit caught all 19 broken rules at 6b4f352.

## Reading as an operator

A third model read the journal, the hub, the server, the command line and the engine's accounts and settings, and followed the guide
to running a node. It found no fault in the books. The faults were at the edges, where a slip or an odd moment got a wrong answer.

| Fault | Fix |
|---|---|
| Editing one field of an entry in the config applied the whole entry. That raised a hold that a command had lowered, and revived a replaced token | Only the edited fields are applied |
| A new account with a closed one's name got its money, history and keys | It takes `reopen`. Refusing to close an account with money was rejected: any stranger could then keep one open |
| An outside receiver that fulfilled the last packet for less than the minimum left the payment `complete` | It is `partial` |
| A busy node gave exit code 3, and a result that could not be printed gave 1. Both say that no money moved | Both give 4 |
| Removing a misspelt peer, lane, account or route said that it was done | The command checks the name first |
| A credit in a misspelt method made a balance that nothing could spend or take back | It is refused |
| A BTP connection went on getting packets for up to 20 s after its token was replaced | It gets none |
| The read token showed a password in a connector's URL | Such a URL is refused |
| Cursors and event ids were byte counts, from which a customer could measure the node's business | They are enciphered. The price is that ids no longer sort |

The check on names went into the engine first. The simulator then failed on seed 15, rightly: its operator repeats a request whose answer
a crash has lost, and the repeat of a removal must succeed. So the API stays as it was.

## Left open

- History grows with every payment of a node's own customers, failed ones too. Only strangers' [dust](hostile-peers.md#dust) is limited.
- On a new connection, all unanswered bundles are sent in one round. If they come to more than 8 MiB, the connection closes again
  until enough have expired. This was read, and not reproduced.
- Just after a restart, a replay marked as re-sent can still be counted by the payer alone. That [costs only the replayer](../docs/internals/bound.md#why-it-holds), and a test shows it.

## Fuzzing after the fixes since the fourth release

Each target ran for ten minutes at 7dddbd75, from no corpus and on a crowded machine. None failed. The roster has gained one field since.

| Target | `mesh` | `journal` | `backup` | `gossip` | `hub` | `snapshot` | `ilp` |
|---|---|---|---|---|---|---|---|
| Inputs | 77,225 | 315,056 | 1,227,191 | 2,938,790 | 5,708,524 | 33,930,764 | 92,789,155 |
