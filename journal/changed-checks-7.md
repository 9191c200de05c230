# Checks that were changed after 0873548

Read up to 698d961a by a second reader, who wrote none of those judged here. From diffs, the resolutions of merges included. Nothing was built. Only the scripts marked **Done**, and a few small simulations, were run.
[Another reader](#later-changes) went on to 1198a63e, and wrote the cells that name 6c82d0b8.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Reason | Strict form |
|---|---|---|---|
| fdf046bc* | The edge's and the businesses' random tests | The first had 3,000 seeds, and each of seven events had to happen 150 times. Now 140 worlds, of which a quarter leave it out, need three of each, and no doubt need be written off. The second had 250 steps and knew each outcome. It now has at most 120, and after a grave fault any payment may fail. With a hostile node anywhere, cost is not checked. Could hide: a rare race at a connector, or a wrong refusal after a fault. | **Done:** both run beside the world again, unchanged. |
| acef0d7f* | The pinned seeds of `simulator/found.rs` | The list of acts grew from 18 to 22, so a seed's hostile nodes draw other acts. Of four seeds that were run before and after, 356 and 2006 have lost their `replay`, and 5170 and 8236 their forger. The tests pass without their subjects. | **Done** in 6c82d0b8: each listed seed runs with the first 18 acts too. The single seeds 3107 and 1082, whose subjects are not hostile nodes, do not. |
| 560750e4 | The checker's lost packets and denied bundles | It writes off whatever an account shows as `lost`, and compares that with nothing. After one hostile "did not arrive", a receiver may have any amount more than its payer was told. Could hide: a customer's money frozen for no lost flight, or a second delivery. | Open: hold `lost` to the lanes' lost flights, and the surplus to the denied bundles. |
| 4d309db8 | The checker's excuse for a takeover that waits | Any pause of a mirror counts as lost time, but that takes 2 s, and most pauses are shorter. Could hide: a standby that waits needlessly after a short pause. | **Done:** only pauses of 2 s or more count. One run held, in which no takeover waited. |
| 4d309db8* | `standby-ready-before-its-index.py`, plain form | It upgrades from 0873548, whose index has this version, so nothing is built again and it cannot fail. `--deleted` still can. | Open: begin that form with an index of version 1. |
| fa66880e* | The model of takeovers | The old one showed in CI that a swap of mirrors is safe. The new one's cases for a swap and for `vouch` are ignored, and CI only finds their losses without a rule. | **Done** in 6c82d0b8 and 5c08e492: CI runs every case of both. |
| fc0f4b90* | The random tests of settings and of operators' keys | 200 seeds where there were 600, and 30 steps where there were 40. | **Done** in 6c82d0b8: 600 seeds, and 40 steps. |
| 0bfd41c3 | `upgrade-forgets-given-packet.py` and its slow form | They went with the peers of 4724764, but their subject is an upgrade by a crash while a connector has a packet. No script had that from 0873548. | **Done:** both forms begin at 0873548, and hold. |
| 1adecea0* | `withdrawal-outruns-a-capture.py` | Its shared set-up stopped waiting for the lane to show the loss of 100, also where the Fulfill is still lost. Could hide: a loss that no lane shows. | **Done:** it waits for the capture and the loss. Both scripts hold. |
| f97cbcf7* | The controls of `thin-capital-stays-busy.py` and `eight-short-nodes-starve-a-lane.py` | With no fault, the first no longer had to deliver 99.9%. With one short node, the second could wait 35 s where it had 3. | **Done:** both have their limits again, and hold on a build from before flights. |

This reader wrote the other strict forms that are done. Those of 4d309db8, 0bfd41c3 and 1adecea0 are [read below](#later-changes). Nobody else has read that of f97cbcf7.

## Doubtful

| Commit | Check | Reason | Would settle it |
|---|---|---|---|
| 55ce8c0e | `a_crash_beside_a_dead_next_hop_leaves_the_whole_cap_for_other_routes` | It had 249 in doubt after the crash. Its first port kept five flights open, and this one ends them first, so nothing is at stake. | The form of 5f8c8f6f beside it. |
| 1adecea0 | `known-connector-credited-twice.py` | Nothing ends the packet now, so no reimbursement races the late Fulfill. | Let the packet expire, as `forgotten-packet-is-paid-again.py` does. |
| 8920d654 | `pay-refused-after-takeover-was-paid.py` | The token now works at both instances, so the command never meets a 401 with its payment open. | Reset the token during the payment. |
| 43e98643* | Own money, beside a top-up that the hub has yet to report | Deleted in a merge, since no peer announces a loss. Its sibling was ported to an overdue flight. | The same port. |
| 5e104097 | The world's reserves, and repeats of an abandoned payment | `reserved` is held to the node's own `overdue` and `lost`. Only crowds wait for `overdue` to end. A repeat may show anything if `sent` fits, even less `delivered`. | At rest among honest nodes, demand nothing overdue in every script. |
| 698d961a | The comparison of stored payments | It means to excuse a new T01 on a payment that has not ended, but does not look at the state. | Excuse it only where the stored payment has not ended. |
| 6d786e96 | `postings.py` | Two more postings need not fail in a world, since only an earlier release's books reach them. No test spoils them. | Spoil them under the scripts of lost capital. |
| d9471fe4 | `repeat-is-inflated-to-a-rejected-bundle.py`, `plain-replay-wipes-doubt.py` | They wait 1 s for a frame that should no longer come, where they waited 10 and 20. A slow wrong one is missed. | Run them on 0873548 and 97a668fc under load. |

## Confirmed

| Commit | Check | Reason | Could hide |
|---|---|---|---|
| 4a729b13, da92d8bd | CI | Every step of 0873548's still runs. The filters of the tests leave none out, and the build of the broken rules applies each patch. | The broken rules lose one debug assertion. The upgrade, which is new, went from 8 nodes and a fault every 0.6 s to 6 and 0.8 s, for half as long again and in two forms. |
| 635b14ee, 6b4e2777, 065d269a | Moves of scripts and drills, and new fixtures | No case is lost. | Nothing new. |
| f97cbcf7, 131f2372, 3ca7026e, 4501ba1e | Open bugs that are limits or right waits | Each was excused, and must now show the bounded outcome that the design names. | Eight short nodes may starve a lane for the whole shortage. Thin capital may refuse nearly everything. |
| 0bfd41c3 | Nine other deleted scripts | Each needs a live node of 4724764, or its inherited packets. | A packet that 4724764 gave a connector is no longer reimbursed. |
| f1ffaecd, 7b576b46 | Listed packets and reimbursements | The same floods and sums, by the new rules. The script now checks that its crumbs are taken. | Nothing new. |
| fadba830, 8a91f9d4 | Overpaid invoices and lost answers | Stricter for invoices and freezes. A total settles a doubt only for a sole payer. | The scripts and the checker claim `sole_payer` with their STREAM details, so the default meets few faults. |
| 973dd7f8*, 2b218d81 | An exact amount at its quote | The deleted script let it fail, and the new one does not. The payment still costs the least. | A quote up to a millionth too high. |
| 088bcf66, 980c928a, bf7c5e29, 342451f0, 347c9cae | The audit's floor, a statement, the console, reviews of capital, a webhook | The same outcomes, or stricter. | Nothing new. |
| e7b0bb26, f86434ff, 378e4fff | Funding's tests and the broken rules, by postings | The same sums. The node's own recount is off beside a fault, so the audit must still find it. | Nothing new. |
| 468b17ff, f4e81016 | The witness, on fees and questions | The old checks accused honest nodes. | A node that never takes up a new fee. |
| 3e3b9411, 2c30f019 | The checker's upgrade, and its wait for a mirror | Stricter: every check runs, under faults. | Nothing new. |
| adbc88f6, 01b9b646, 4d309db8, b19a19cd | Journals with one more mirror, `vouch` and `tallow mirrors` | The same seeds and limits. The new mirror shares the primary's faults, or is cut off. Deleted tests are of write-offs and the standbys' word. | No drill has a hub that waits for all its nodes, since the lab names no machine. |
| 2860ce4f | A gateway's test, and the rig's set-up | The old check was wrong. The new one starts from what was synced. | The rig passes over a needless `busy` at its start. |
| fc0f4b90, 8920d654, 249bed1a | Settings and tokens by command | The same outcomes, with stale configs kept as the fault. The alert does fire on a failed scrape. | A large file that a crash cuts short stays half applied until it is repeated. `damaged-baseline-stops-start.py` damages a file that nothing reads. |
| 5f8c8f6f, 55ce8c0e, e642d7b0, d56400f8, d9471fe4, 1adecea0 | Other tests of ceilings, repeats and trials | The same bounds, and several now demand no loss at all. One seed became a scenario that showed its bug on 19 seeds of 20, by its page. | `restarts-add-up-kept-fulfills.py` no longer sends packets of nothing. |
| 90bde753, cd8749c8, 878b3462, dbcc1046, f4e97d84 | The witness and the audit of flights | Every old tally stays, no replay is excused, and drift must equal lost flights. | The new rules are off for the rest of a run on a lane that was once closed or written off. |
| 3209049c | The checker's old instance that exits in an upgrade | Once, with the guide's words, and only before the upgrade ends. It broke `--doctor` by reading a time that one doctored event lacks, which is mended. | Once one instance has moved, the other never restarts on the old program. |
| 2edb2c47, 19bd5092, 56b66395, 3c0053a3 | A sum of deposits, the launcher's wait for a hub, and the world's invoices and rule 5 | As exact as before, or stricter. | Nothing new. |
| 1fc53cbb, ff9fc0a2 | The broken rules | Two faults of deleted code give way to four. | Nothing new. |

New tests and scripts were not judged.

## Later changes

From 698d961a to 1198a63e, and two earlier commits of the world, by a reader who wrote none of them. From diffs and the code around them. Nothing was built or run, not even the forms that 6c82d0b8 restored.

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 35b08277 | The checker's denied packets | **Eased** | A payment counts as denied if it overlaps any time in which a hostile node spends twice, whatever its route. That was a third of one run's payments. If its customer never heard its end, any later such time will do. Could hide: an honest node that delivers twice to a wallet, a shop or an invoice, by any amount, and a payment that the node writes off unasked. One such payer excuses a whole invoice. It was changed to pass a run whose cause is not proven. | Record what the hostile node passed on, and excuse only that amount. |
| 35b08277* | `--doctor` | **Broken**, by its code | `_times_on_old_books` reads `event["fault"]`, which the faults of three doctors lack (`doctor.py`, lines 657, 680 and 709). Each raises `KeyError`, and so counts as missed. `a_packet_that_a_wallet_took_twice` is also missed if its packet falls in an excused time. | `event.get("fault")`, and a doctored packet outside those times. |
| d489a356 | The checker's doubts | **Eased** | Every doubt had to clear. Now one is written off at first sight if the payment's log has a hostile denial, and `abandoned` then needs only `sent` under the amount. The checker does not look whether the receiver's total really fails to add up, and holds `written_off` to no packet. Could hide: a doubt that the node could have settled, or too large a write-off. | Write off only where the receiver has a surplus, and hold the sum to the unanswered packets. |
| 9145bd3e* | The world's outside receivers | **Eased** | Data that they could not read ended the run. Now they reject it, also in a world with no hostile node, and the edge demands of no single payment that it completes. Could hide: an honest node that now and then spoils a packet's data, or gives it the wrong destination. | **Done:** it fails unless the world has a hostile node. |
| 5d43e445*, de2d73ee | The world's crumbs of invoices | **Eased**, narrowly | A payment of under 0.001 from another method may fail in calm. At first its last cause had to be F07, and now any F07 in its log will do. Its money is still checked. Could hide: any other failure of such a crumb, even of them all. | End the open bug. Until then, excuse only an order whose limit is large enough to cause it. |
| 5d43e445* | The world's invoices and listed packets | **Eased** | With a hostile node anywhere, even off the route, an invoice may get any amount more than its payer was told. A repeated packet that is listed counts as not taken once its connector is paid in full. Could hide: an honest second delivery. The exact payments that are held to their quotes are stricter. | Excuse only what a hostile hop of that payment paid. |
| 4bbb8476* | The world's refusals for too little balance | **Eased** | Outside calm, a reserve of any size excuses such a refusal of any amount. Could hide: a wrong refusal of a payment, a refund or a return that the free balance covers. | **Done:** it is excused only if the balance less the reserve falls short. |
| 4bbb8476* | The world's payments that must pass | Confirmed | A calm payment may fail only if the plan's lanes and makers give it no way. The engine has no say in that, and a way works in both directions. | |
| 6c82d0b8, 5c08e492 | Pinned seeds, random settings and the model | Confirmed | The first 18 acts are the old list in its order, and the sizes are the old ones. 6c82d0b8 broke two of CI's stages, which 5c08e492 mends. | |
| c171b973 | The scripts' client of a mirror | Confirmed | It names today's features, since a client with none is refused. The floods and limits are the same, and the mirror takes writes the same way. | Neither script checks that its flood was taken, now or before. |
| 716b9823 | Pauses that excuse a takeover's wait | Confirmed | Stricter, and accuses no honest mirror: one that is paused for under 2.5 s loses less than `LOST_TIME`. | |
| 4a0db583 | An old instance's exit | Confirmed | The same two conditions, in the other order. | |
| af88ecfe | The set-up of a late capture | Confirmed | It demands a loss of exactly 100 where the Fulfill is lost, and none otherwise. | |
| 20013f16 | `upgrade-forgets-given-packet.py` | Confirmed | The old kill, 17 s and demand, from 0873548. The runner finds both forms. | |
| 96745919, 27774e05 | A file with no version, and a charge for lost packets | Confirmed | Both are stricter: the refusal must outlast another file, and the charge must equal what it frees. | |
| cf14b8d1, 563e9ce9, 2a38730b | Lists of open bugs | Confirmed | They excuse only two new scripts. | Four of the bugs have no script. |

The other commits only add tests, or change none.

## The bad hour

`scenarios/bad-hour.toml` and the lab of 66569e07 are **confirmed, but for the gaps below**. They have standbys for all, round trips of 40 to 300 ms, a limit of 60 s locked, and limits from the usual traffic.
One machine limps by a third, one is lost every ten minutes, each process restarts, corridors shift, fees and lanes change, and clients retry. The three figures of the target are in `[expect]`.
Bad payments are counted by run, second and sender, and arrivals by their own time. One small scenario with a surge and kills gave the same figures with this lab as with 0873548, and only its fingerprint differed.

| Gap | Effect |
|---|---|
| Nothing compares the last tenth's memory, p99 and used bounds with the second's | That part of the target is not in `[expect]`, and a run can pass without it |
| A payment is never excluded only if *both* ends have standbys | None in this scenario. In a mixed one, a dead end that has a standby can still be excluded |
| The limping machine is never lost, and an instance that is lost at its turn is not restarted | Two pairs of faults never meet |
| Each closed lane loses the audit's check of drift for the rest of the run | An hour has up to 1,800 closings, so a small network ends with few of its spare lanes checked |
| No fee rises above its planned value, and changes are one a second at any size | At full size an operator changes something once in three hours |
| `hold_s` is 8, where the scenario that it starts from has 4 | Allowed: 26 s were locked. But the baseline meets the target at the one size that was run |
| No test uses `stall-money`, or shows that a client retries | Either could be broken unseen |
