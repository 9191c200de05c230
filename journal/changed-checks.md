# Checks that were changed while fixing bugs

A second reader, who wrote none of them, judged each by reading. Those that were eased or doubtful have since been looked at again.

From diffs and code only. Nothing was built or run. "Could hide" means that the check would pass such a fault, not that the fault exists.
A star marks a change that its author had not pointed out.

## Eased or doubtful, and what they demand now

| Eased in | Check | What it could hide | Now |
|---|---|---|---|
| 729f6b3 | Checker, `a_standby_takes_over` | A mirror that never becomes a witness again | After a wait both instances are lost again with steady mirrors, and the takeover must come. A run in which all waited fails. The first wait still needs only a mirror's restart within 30 s: a hub does not show that a mirror has caught up |
| b4b4ad1 | Witness, expiry of a repeat with deadline 0 | A Fulfill up to 10 s late that is counted as owed | It allows the sender's wait for that route, or a relay's own deadline, and only on a re-sent bundle. The wire does not show when that wait began, so such a repeat still leaves the checks of cap and credit at once |
| 584bff9 | Simulator, probe for progress | A trusted maker that is never heard again | Only a node that trusts no maker states a minimum. That is the present market, less the slippage and the dearest honest route |
| 1422ec1 | `two-old-copies-start-silently.py` | The loss with no account at a hub, or with the hub down | The first has `two-old-copies-with-no-witness.py`, and the second `old-books-served-while-hub-is-down.py` |
| 04aad73 | `packets.rs`, helper `fulfill` | A counted Fulfill that is refused, or a late one that is acknowledged | Every call asserts which it is |
| 6107cdc | `unread-pages-fill-memory.py` | A node that serves no page | Some readers get a page, and all others `busy` |
| a50afbd | `batches.rs`, a flood's first refusal | `busy` for a line that was never read | The code must be `unavailable`. The second release promised `busy` here, which wrongly says that nothing was sent |
| c54a0c1 | `paths.rs`, a node that delivers nothing | A payment that waits where it should be refused | A whole search must answer `Refused`, and one cut short `Unexplored` |
| b312ee0 | A receiver that takes less than the minimum | Any outside payment under its minimum | A second test has a hop take half, and holds the failure's figure to what the receiver got. That figure is still only in words, and `delivered` still shows the minimum |
| 6f21528 | A last packet that is rounded up | A peer's surplus that the node keeps | It crosses a lane, and `earned`, `received` and the account's gain are equal |
| cfffe41 | A replay just after a restart | A replayer that never fires | The test asserts that it did |

[Strict checks](strict-checks.md) has the checks that were eased before the second release.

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
