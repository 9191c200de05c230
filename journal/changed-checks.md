# Checks that were changed while fixing bugs

A second reader, who wrote none of them, judged each by reading. Those marked eased or doubtful are still to be made strict.


From diffs and code only. Nothing was built or run. "Could hide" means that the check would pass such a fault, not that the fault exists.
A star marks a change that its author had not pointed out.

## Eased

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 729f6b3 | Checker, `a_standby_takes_over` | eased | The old check was wrong for a mirror that restarts with no primary left to witness it. The excuse is wider: any restart from 30 s *before* the loss, even if the mirror was witnessed since, and one log line, even a passing one. The lost instance is then brought back at once. No check reads `waited`, so a run with no real takeover passes. Could hide: a mirror that never becomes a witness again (O43, C59). | Excuse only a mirror that was not shown as caught up between its restart and the loss. After a wait, lose the instance again with steady mirrors and demand the takeover. Fail a run in which all waited. |
| b4b4ad1 | Witness, expiry of a repeat with deadline 0 | eased | The old witness could not read the new frame. But it now allows 15 s, where the node waits 4 s + 0.5 s a hop (`progress.rs:27`). Could hide: a Fulfill up to about 10 s late counted as owed (rule 4, C20). Also, `earliest` is already past, so the bundle drops out of the witness's checks of cap and credit at once. | Set both ends from the time of sending, plus the node's real wait for that route. Accept deadline 0 only on a re-sent bundle. |
| 584bff9 | Simulator, probe for progress | eased | Removing the added trust and pinning the seeds is right. But the fallback tests only `makers <= 2`, not the sizing. With `Planned` sizing those nodes still trust their makers, had to pass by slippage, and are now excused too. One passing `Unconfirmed` switches for good to a minimum of half. Could hide: a trusted maker that is never heard again after faults (the new refusal at `panel.rs:287`). | Fall back only if the node trusts no maker. Take the minimum from the present market, less the slippage. |
| 1422ec1 | `two-old-copies-start-silently.py` | eased | The workload was changed so that it passes. The argument holds: with no hub account, the copies cannot be told from an earlier crash. But the first case still loses 300 of 400, and now has no script. The start waits only 2 s for a hub, and that case has none either. | Keep both: the new case must hold, and the first stays in `open.toml`. Add one with the hub down. Narrow the README's line, do not drop it. |
| 04aad73 | `packets.rs`, helper `fulfill` | eased | A second or late answer is now refused, so `unwrap` was wrong at two calls. The helper discards the result at all six. Could hide: a counted Fulfill that is refused, or a late one that is acknowledged, which is what this commit promises not to do. Balances are still checked. | Return the result. Assert `Ok` at lines 69, 74 and 398, and `Err` at 75 and 93. |
| 6107cdc | `unread-pages-fill-memory.py` | eased | Waiting for all 300 pages was wrong. Now no byte need arrive, so a node that serves no page passes. | Require that some connections get a page, and that each of the others gets a page or `busy` in time. |
| a50afbd | `batches.rs`, a flood's first refusal | eased | `busy` for an unread repeat did break A21 and C28. But the test now matches only the message, so any code passes, `busy` included. A103 still promises `busy` here. | Assert `error.code == "unavailable"` as well. Record the departure from A103. |
| c54a0c1 | `paths.rs`, `a_node_that_delivers_nothing_stops_searching...` | eased | `Refused` was wrong for a search cut short. But a whole search may now answer `Unexplored` too. Could hide: a payment that waits out its timeout where it should be refused. Lines 89 and 101 still pin `Refused` on other maps. | Assert the exact answer for the first and last calls, which have their full effort (`Refused`), and `Unexplored` for those cut short. |

## Doubtful

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| b312ee0 | `a_receiver_that_takes_less_than_the_minimum...`: `delivered` 5 to 10 | doubtful | In this test 10 did arrive and the receiver lies, so 10 is true, and `partial` and F04 stay. But `delivered` is now never under the minimum by construction. A lax receiver that truly got 5 is shown as having 10, against A86 and C30. No check of a minimum on an outside payment's `delivered` can fail any more. | Add the case in which a hop takes half and the receiver accepts. Check against what the receiver got. Give the disputed part a field, not only words. |
| 6f21528 | `a_last_packet_that_is_rounded_up_is_all_the_accounts` | doubtful | The old test needed a node to overpay, which was the bug. The new one has the account pay itself and expects a gain of 0: no lane is crossed, and `earned == gain` is gone. Could hide: a surplus from a peer that the node keeps. Its author had not run it. | Offer the 19.1 from another node. Assert that lane `earned`, invoice `received` and the account's gain are all that amount. |
| cfffe41 | `a_replay_just_after_a_restart_counts_for_nothing` | doubtful | The old test asserted the double count (against C20), and the new sums are right. But its wait also proved that the replay was sent. A fixed 30 s passes if the replayer never fires. | Assert that `Replayer::done` is set, or that the relay answered the replay. |

## Confirmed

| Commit | Check | Verdict | Reason |
|---|---|---|---|
| 91c8378* | Timeout's test gets a larger hold | confirmed | The test was minutes old, and is about a payment that meets no refusal. Its lane made one. The assertion is the same. |
| 53dd5fb | `no_route_works_without_the_right_token` | confirmed | A62 wants refused changes recorded. Only a record with 403 may reach the engine, and the last assertion stays. |
| c4fcaba* | Auditor's refused change among the actions | confirmed | A62. One more exact row. |
| f1672dc | Webhook tests wait on marks and deliveries | confirmed | The cursor moved to the journal. The assertions on events are the same. |
| f1672dc | `damaged-cursor-stops-webhook.py` | confirmed | Only format 2 has the file. The verdict is the same, and a new unit test has a sound and a damaged cursor. |
| 5b5e7a7 | Mirrors stuck behind a gateway | confirmed | Safety is checked at ten moments, the old one included. Only the guard against an empty test is pooled. |
| 0770d87* | Simulator's `needs_operator` removed | confirmed | Stricter. Seed 1082 is pinned. |
| 0770d87 | Bytes of a mirror's report | confirmed | Exact bytes for both kinds of client. The one changed byte is the feature bit. |
| d04b39a, 05161c8 | Model of takeovers | confirmed | More harms, guards and properties. The ignored size was ignored before, and a smaller one now runs. The own disk's epoch is still a rule, but is no longer among the guards that are taken out. |
| 63b80f0 | Two tests of sequence numbers | confirmed | Stricter: always `Superseded`, and every sequence waits for the disk (C7, C45). |
| 63b80f0 | Old opinions clear a quote | confirmed | It pinned an expired price (C6). The 30 s case stays, and must now refuse. |
| 579deff | Three tests of an 8% fee | confirmed | They let a relay's announced fee pass any slippage (C38). The exact minimum still shows that the cheap route was forgotten. |
| c54a0c1 | F04 to T99 while the cheap relay is down | confirmed | C36: a wait could help. No minimum is stated, so C33 does not apply. Still exact, with nothing sent. |
| c54a0c1 | Larger packet hint | confirmed | The same rounding is checked, clear of the new limit of 256 packets. That limit is not checked here. |
| 777a59f | Window's unit test, 64 to 81 | confirmed | It follows a constant of the product. The overload test's limits and seed are untouched, and it is still marginal. |
| a103d65 | Witness's default `cap_in` | confirmed | Stricter. The audit and the checker still hold a lane to hold + cap, not to the product's wider `bound`. |
| a103d65 | `thin_money.rs` | confirmed | The old default let a peer pass its bound (C1). Both outcomes are still checked. |
| 04aad73 | A late Fulfill counts once | confirmed | Stricter: it asserts which of the two is taken. |
| c471ad4* | `own_money.rs`, 15 s wait removed | confirmed | Stricter: the loss must be kept at once. |
| e5916b6* | A balance stops at the largest total | confirmed | The old test contradicted C75. A counter still passes that total before the restart. |
| b5f0eb2 | Strangers' invoices, one source each | confirmed | The same numbers for the total limit, and a new test for one source. |
| b5f0eb2* | `open-payments.test.js`, a grant's status | confirmed | The 400 case stays, and 401 is added. |
| 5e4e80c* | `attempts.rs`, advice | confirmed | The same words, and two more states. It now checks `Payment::advice()`, not the API's `failure.advice`, which its author reports as still wrong. |
| 5e4e80c | Browser helpers and `bench.js` | confirmed | Helpers moved. The bench waits for more than before. |
| d6cbeda* | Upgrade tests take a version | confirmed | Version 1 keeps its numbers, and version 2 is added. |
| 7e8d6fb | Write-off and retired hubs | confirmed | Only added assertions. |
| 3e03acd | `retire-hub-mixed-payouts.py`, `--paid` | confirmed | No single answer could be right. The same balances are checked. The operator must learn elsewhere which was paid. |
| 4f41ad2 | The same script, no query | confirmed | The verdict is the same. A client that sent this query now gets 400. |
| 1b163c9 | `alike-row-reported-paid.py` | confirmed | Only the printing changed. |
| 1dda784* | `tiny-packets-stop-node.py` | confirmed | It restores the flood. It still does not fail its set-up if nothing is taken on. |
| 265be0b | `snapshot-pays-again.py` | confirmed | A halt already passed. An earlier one needs an exit and the exact reason. |
| 9063ac3* | `damaged-baseline-stops-start.py` | confirmed | The same flip, in the file that replaced it. A damaged `baseline.toml` of format 2 is tolerated by the code, but this script no longer tries it. |
| 9063ac3* | `former-operator-key-comes-back.py` | confirmed | Stricter: exit 3. The hub's process does not read the key file that is no longer put back. |
| 115e06c* | A command during a large reload | confirmed | The old test pinned a half-made reload, against O61. The twin is still refused. |
| b4bf9be* | Token's route among the actions and operator's routes | confirmed | A new route, still exact, and for the operator only. |

## Also seen

- Changes of signature only, with the same assertions: 41e66ac, a3a2884, ea35665, b81b43e, 1015641, and parts of 7e8d6fb, b5f0eb2, 5e4e80c and b4bf9be.
- Unchanged in this range: crates/lab/src/audit, scenarios, tests/broken-rules and tests/models. The patches in tests/broken-rules were not tried against the new code by this reading.
- `tests/bugs/run.py` prints "open" for a listed script whether it holds or not. Fixed scripts that stay in `open.toml` guard nothing. 8dce715 put back `connectors/known-late-fulfill-new-price`, which the notes say holds.
- The copying in 901ac65, and scripts added later, were not compared with their originals.
- 8db4a7b changes no test, and its compile-time assertion is stricter. But it raises the life of a swap from 6 s to 6.5 s, and C68 promises 6 s.
