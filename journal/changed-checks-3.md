# Checks that were changed after 1a18ea4

Read up to 692b4fd by a second reader, who wrote none of them. From diffs and code only. Nothing was built or run.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 37998e9 | `old-last-node-refuses-reimbursement.py` | eased | The connector is now paid only once the script itself runs `--abandon --charge`. A relay could keep a reimbursement in the clear, but these two nodes are direct peers, so the old demand can be met (A73). The changelog gives the step, and the known issues do not. The payer's balance is now exact too. Could hide: an old node's connector that stays unpaid though no relay is in the way. | Keep the new form for a route with a relay. Keep the old demand for direct peers, and meet it or list it as open. **Done:** the old demand is back, and open as `old-peers-connector-waits-for-operator`. The new form still runs between direct peers. |
| 9fedf44 | Simulator, paying again after `false-routes` | eased | Once any node has lied in gossip, any sender's F04 turns its probe into one with a low minimum. The liar need not be on its route, nor the honest route dearer than the slippage. The message calls the refusal right, but its like is now listed as `unhonoured-fee-fails-payments`. Could hide: default payments that fail for good after a lie, whatever the cause (C38, C52). | Fall back only if the refused quote passed the liar, and the real fees exceed it by more than the slippage. Tie the allowance to the open bug. **Done:** the refused probe's first route must pass a liar, and the next must deliver less than the refused minimum, give or take the market's moves. A test fails once the bug is off `open.toml`. |
| ccfc1de | Checker, a standby's wait over a write-off | eased | It excuses a wait that 00ecea4 brought in, where a takeover was demanded (C59, O43). The product writes a mirror off only while no standby runs, but the check does not ask for that. Any fault on a mirror or a spare in the last 12 s will do. A later takeover is still demanded. Could hide: a write-off beside a live standby, or one that outlasts the standby's return. | Demand too that the standby was down or cut off during that fault, and that the primary has not shown `can_take_over` since (O42). Add a doctored record of each. **Done,** with both records. Any other fault on the pair or its gateways counts as the standby's absence, and so does a second lost mirror, through which it would be heard. The two need only fall in the same 12 s. |
| 4c40dcb, 518c69c | `unhonoured-fee-fails-payments.py` | eased | Unchanged, but open since its fix in f040c11 was undone for lowering honest minimums. It is listed, and can fail no run. Could hide: the same attack, with an honest route that the slippage covers. | Fix the system, so that this and `refusal-widens-next-slippage` both hold, and take it off `open.toml`. |

## Doubtful

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 77b15c6 | Audit, the market's price | doubtful | A trusted maker's twin is truly signed, so the old floor was wrong for it. But a sender that trusts a forger now has no floor from the market at all, even before the act begins. Could hide: such a sender that believes a snapshot with a bad signature, in another's name, or dated a year ahead (C11). | Excuse only payments that end after the first forgery, and only by the twin's factor of two for each conversion. **Done,** for the four conversions that a route may have. The other forgeries double the price too, so after the first this floor cannot tell them from a twin. |
| 9fedf44 | Simulator, paying again past a node that has pumped | doubtful | Its holds are indeed funded behind its books, and a sender with a way around must still pay. But nothing looks whether they are spent. Could hide: an honest neighbour that never funds or routes that lane again. | Excuse it only if the hub shows a hold of that node, on each such way, with too little left for the payment. **Done.** A way keeps its method, except at a maker. |
| 51a2c0e | Checker, an instance that is cut off | doubtful | The old cut hit the standby too, which was wrong. But the cut-off primary now gets its hubs back as well, and the standby's own log line brings that about. No blackout is demanded. Could hide: a standby that waits for a hub with no cause, or that needs the old primary to reach one. | Give each instance its own way to the hubs, and keep the cut whole. Or record each sparing, and demand a blackout before it. |
| a621543 | `packets.rs`, a node with slow disks | doubtful | The sender shares the slow mirrors, and has had to commit first since 7f30b5f. So the peer's packet went from 1 to 0, where the set-up could have changed. The added case has money, but is the node's own client's. Could hide: a slow node that takes a peer's packet with money, and cannot answer in time. | Give node 0 mirrors of its own, and send 1 as before. Keep the added case. **Done.** |
| 8e9600b* | `blame.rs`, one next hop and a blamed peer's room | doubtful | The workload changed inside a product commit, with no reason given: 800 blamed for 300, and 33 packets for 25. The new rule does narrow the room only later, and the last packet must still pass. But the old case was dropped, and only the bug's script still has it. Could hide: one next hop that fills the room under a small charge. | Run both charges. With 300, offer more than the cap, and demand that the other route's packet passes. **Done in part:** both charges run, 300 with its old 25 packets. The rest fails and was left out: of 60 packets of 10 the next hop gets 43, and the other route's 100 is refused. It is the same with no charge, so that demand asks more than an unblamed lane gives. With 600 blamed it gets 40, and the 100 is refused too. |

## Confirmed

| Commit | Check | Verdict | Reason | Could hide |
|---|---|---|---|---|
| e111371 | Invoices, and the real client's | confirmed | Stricter: `paid` needs the whole amount. The dropped lines pinned a forgiven rest. | A third packet may leave a crumb due, where A91 has it rejected. The test pins that, and that anyone can pay the crumb. |
| fc1f1c3 | Audit, `owed <= earned` | confirmed | Matches the strict form: one allowance for all of a payer's lanes, traced to a replayer, and none without a witness. | A shortfall under a maker's tenth, which compounds along a route. |
| 0dd5fd4 | `packets.rs`, a lane's unpaid packets | confirmed | The same 21,000 packets and limits. The old form let one account shut out the rest. `exits.rs` pins one account's share. | Nothing new. |
| d150aa6 | Witness, a repeated swap | confirmed | The old value demanded drift. A Fulfill counts for no more than it says, nor than the wire showed. 7d3249b pins the exact sum, against a next hop that overstates too. | Copies are paired by id alone, so a re-sent bundle under a reused id gets the earlier value. |
| be565a6 | `rolling-upgrade-in-any-order.py` | confirmed | It waited for a false answer (O42), which `old-standby-counts-as-ready.py` now forbids. The kills, orders and verdict are the same. | Nothing new. |
| 30e8386 | Two scripts of a lost payout | confirmed | The written sums belonged to the old way of recovering. The final balances are exact, and one script now checks four in place of a sum. | Nothing new. A wrong sum in the log shows in the balances. |
| 362bca0 | `restores.rs`, rows of a hub's loss | confirmed | The same three rows are demanded. | A stray activity that no account lists. |
| a87f27d | `lost_lines.rs`, a refused lost payout | confirmed | The old check pinned giving up a paid payout. The same 400 must now arrive, through a restart, and is still not given back. | Nothing new. |
| 95e4dc4 | `endings.rs`, reachable money | confirmed | The old reading counted a top-up twice. Seeds and limits are the same. | Nothing new. |
| 00ecea4* | Model of takeovers, and a report's bytes | confirmed | The properties and sizes are the same, and the new guard is shown to be needed. The bytes are exact, with one more field. | Only mirror 0 writes off, and only mirror 1. |
| f040c11* | `choices.rs`, makers' room | confirmed | Stricter: sixty more starts. The old seed and moment stay. | Nothing new. |
| ecdb0d9 | Broken rule `revive-packets-unchecked` | confirmed | The same fault and verdict, by a directed scenario that must pass with nothing broken. | Nothing now shows that random seeds find it. |
| 828d15a | Checker, drivers' exit codes | confirmed | Matches the strict form. | Nothing new. |
| 2b9a749 | Checker, a part of an invoice | confirmed | Matches, with a doctored record. | A part whose payer never heard the result is excused as before. |
| 8596032 | Checker, the staff's reviews | confirmed | Matches: each needs a returned payout and a closed account. | Nothing new. |
| e3f8cd2 | Checker, the tries of a refund | confirmed | Matches: the total must be exact. | Nothing new. |
| e828931 | Checker, unpaid packets | confirmed | Matches, for clients too. | Any fault at that node or its mirrors excuses a packet. |
| d18200d, a3fb46c | Checker, a standby's waits | confirmed | Match. A wait that ends within 5 s needs no cause, but the instance stays lost, so it is a real takeover. | Nothing new. The limit of 90 s is the same. |
| 7ebafdf | `paid-invoice-stays-open.py` | confirmed | Matches: `paid` is demanded, and too little fails the set-up. | Nothing new. |
| da682bf | Witness, a relay's question | confirmed | Matches, for relays. | A sender's own, which is among the allowances that stay. |
| 2209981 | Checker, an invoice that is `paid` | confirmed | Stricter: nothing is forgiven, and the check is no longer open. | Nothing new. |
| cf60fce | `filing.rs`, the random test's restores | confirmed | Matches the strict form. | What `config-edit-cannot-be-told` lists. |
| 8545336* | Tests of the allocator and of targets | confirmed | The old cases get unlimited income, which is the old rule. The properties draw the new inputs too. | Nothing new. |
| e22d780*, 0fac2ca*, 5e9425b*, 7d3249b*, a8ce992* | Operators' keys, dates, vetting, swaps and keys | confirmed | Added cases and moved helpers. Each old assertion stays. | Nothing new. |
| 1f7e3a5, ab09292, 4d63049 | Shared helpers of scripts and browser tests | confirmed | The same set-ups and demands. In `wire.py` an `OSError` is now a failed set-up, which is still no pass. | Nothing new. |

## Also seen

- Signatures, imports or layout only: 1723a1f, 7c21259, 52acc06, 614a69b, 67b6d2e, 769ada4. The script that 00ecea4 has run alone is new.
- `scenarios/` and the patches of broken rules are unchanged, and no test file was deleted. New tests and scripts were not judged.

## After 692b4fd

Read up to 50b607a, in the same way. None is eased. The three doubtful ones are stricter than what they replace, but fall short of the strict forms above.

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 9fc153f | Audit, the market's price | doubtful | The floor is whole again until the first forgery. After it, every payment of a sender that trusts the forger may deliver a sixteenth, even one that converts nothing. Could hide: such a sender that believes a bad signature, another's name or a date a year ahead, as before (C11). | Halve only for each conversion that the payment made at a trusted forger. Give the other forgeries a price that twins cannot explain. |
| 3418f97 | Checker, a standby's wait over a write-off | doubtful | It asks for `can_take_over`, and has both records. But the primary's own fault or restart counts as the standby's absence, and need not overlap the mirror's. Any two mirrors or spares, lost at different times, need no absence at all. Could hide: a write-off beside a live standby, in a run with many faults. | Demand that the mirror's fault overlaps a time when the standby was down, or had no way to the primary. Doctor a record with two faults that do not overlap, and one with a mirror and a spare. |
| 68f3340 | `blame.rs`, one next hop and a blamed peer's room | doubtful | It only adds a case, and the demand at 300 was indeed more than an unblamed lane gives. But all 25 packets are kept, where 15 once were, so that case meets no limit. At 600 the room is narrowed and the 100 is refused, though the bug's page promises a largest packet where two fit. That is neither tested nor listed. Could hide: one next hop that fills a slightly narrowed room. | Offer 60 packets with 0, 300 and 600 blamed. Pin what is kept, and demand that the other route gets what is left. At 600 demand the 100, and meet that or list it as open, unless `bound.md` gives the smaller figure and its reason. |

| Commit | Check | Verdict | Reason | Could hide |
|---|---|---|---|---|
| bb3e684 | `old-peers-connector-waits-for-operator.py` | confirmed | Matches: the old steps and demand, word for word, and listed as open. | It can fail no run while it is open. No script has the new form with a relay. |
| 8f9d310 | Simulator, paying again after `false-routes` | confirmed | Matches: a liar on the first route, a dearer delivery, and a tie to the open bug. | A refusal that was wrong by less than the market's moves and the feeds' errors. |
| 15ef9c0 | Simulator, paying again past a node that has pumped | confirmed | Matches: the hub must show the pumper's own hold as too small. Only makers convert, so no real way is left out. | A payment that several such holds could carry between them. |
| 8c2d92b | `packets.rs`, a node with slow disks | confirmed | Matches: the peer's packet has 1 again, with the same seed and delay. Both other cases stay, and other rigs are as they were. | Nothing new. |
| c7db7b3 | `client-keeps-what-a-long-outage-lost.py` | confirmed | Stricter: the same 45 s, 17 s and packet, then a hung next hop. The limit rose by just the 100 more paid in, and holds after each round. | Nothing new. |
| f15f2b5, 7b026df* | `halted-start-overwrites-unsynced-books.py` and `revoked-route-stays.py` | confirmed | Moved into support, with the same steps, waits and demands. | Nothing new. |
| 981145d | Broken rules, a Fulfill that counts twice | confirmed | Only the line that the patch looks for, which gained `mut` in 9b082b0 and occurs once. The fault is the same. | Nothing new. |

Imports only: 6b56f93, 42950a1. Four scripts left `open.toml` (fadf7de, 98a3a63, ef7bf63), and so must now pass. Those that joined it are all new.
