# Changed checks: the twelfth reading

Three readers who wrote none of the changes. The last also judged how the first two had been answered. Its four patches were applied.

## Changed checks in 15ec87d0..f7aa7351

From reading the diffs. None was run. Commits that only add new scripts are left out.

### Weaker

| Commit subject | Verdict | Why, and the strict form |
|---|---|---|
| 02625d3b Demand no payment over a hold that its payee has spent on denied bundles | Weaker | Any low hold is excused if its payee *ever* recants or spoils a preimage, whatever emptied it, so a payer that fails to top up passes. Strict: excuse only if the sum that the payee denied covers the shortfall |
| 7cc1d36c Expect no word from its hubs at a node that pretended to fund | Weaker, for hostile nodes only | A `NeverFund` node leaves two checks whole. Strict: skip only a hub that it reports as gone back |
| 2521aaab Let a reopened lane's loss explain what its closing left unanswered | Weaker | One judged flight lets the lane's whole loss, also from after its reopening, explain `unanswered`. Strict: cap it at the value of the judged flights |
| 82e3245b Let a closing judge a flight that left unmarked before a crash | Weaker | Widens that excuse, and two in `edge/check.rs`, to flights that *may* have been judged, by count and not value. Strict: sum their values as the cap, or read the journal for whether each was recorded |
| 5c4d75d0 Count the STREAM packets that a replaying hop pays for again | Weaker, and more than its message says | `gifts` is bounded, but `may_repeat` lets *any* packet to that destination be given again any number of times, so an honest node's duplicate passes. Strict: at most `replayable` copies, of conditions that the hostile hop had |
| 5da81da4 Give short nodes money when a reimbursement waits for it | Weaker, with a fair reason | A failure gets a second wait in which *all* nodes are funded at every poll. That hides a lane starved while its node has money. Strict: show first that the refusing node's account is short, and fund only it, once |
| 368575bb Restart a swallower that poses as release 0873548 | Weaker | The world now takes a step at the *peer* that the payer's operator cannot take. A payment behind such a peer hangs while the connection lasts. Strict: the node reconnects by itself, or list the limit and act only at the payer |
| 78236b81 Have a restored node's operator write off its lanes' losses | Same assertions, easier world | It is the guide's step, but it is taken at every node that `is_apart`, restored or not, for any loss. Strict: only nodes that were put back, and no more than the lost window paid |
| b25f1c7e Stop a trickling atomic payment before charging it | Same assertions, slightly easier world | It is the guide's step. Strict: also demand that the charge after the stop is accepted |
| caca44ca Keep a simulated row at hand for longer each time it is fetched again | Same assertions, easier model | A row stays 8, 64, 512 times longer and that never resets, so a livelock under a thrashing cache cannot show. Strict: a small cache with the real eviction rule |
| a778f245 Count a return's 30 s only while its node's store works | Weaker, as the guide allows | The time has no cap while the store has trouble. Strict: also a hard limit from the end of the world's faults |
| 97c0d8ad Allow a lost row's own key to pay if it comes over a day after the finish | Weaker, as the guide allows | It excuses a double payment. `finished_at` is read *before* the finish, so a clock jump between the two excuses a repeat that is within the day. Strict: take the node's own time of the finish |
| 2a0a9ffb Follow a repeat whose approval expires just before it | Slightly weaker | Narrow, and balances stay exact, but after expiry *any* refusal passes. Strict: accept only success or a refusal that a new request could get |
| bfb0beae Let the witness take a broken link for a Delayed | Weaker, following a changed rule (d9d13073) | Any disconnection now earns the extra time. It is exact for the new rule; the old rule's deadline is no longer checked there |
| bd3585df Count no script as hung before twice its usual time | Slightly weaker | The limit follows `times.tsv`, so it grows when a slowdown is recorded. Strict: one fixed limit for the one long script |
| 7869add0 Run the control of each open bug, and fail one that cannot set up | Stricter, but for one limit | Controls and set-ups are now demanded. Simulations get 1,800 s for 420. The control drops the case's other options. Strict: limit CPU time, and keep the options |
| 8949e38b Let an upgraded node keep its rows in the script that loses its store | Weaker | `need` became an ignored `within`. If rows never leave, it passes without remaking any, which is what it is named for. Strict: demand either that rows left and were remade, or that they are kept and `status` says so, and have one form that remakes |
| 9e72e3d0 Finish the interrupted payroll after the restore | Weaker in one demand, stricter in another | A plain rerun no longer completes the payroll (a promise withdrawn on purpose), and any of exits 0, 3, 5 passes. It newly demands that nothing is sent. Strict: derive the one exit from what had arrived |
| e1d1d507 Mend three small faults of remittances | Stricter, with a new excuse | Three scripts must now hold. The rest of one bug is a new open entry |
| b367f9a5 Keep the refusals of a nearly full machine open, on twenty seeds | As strict as at 15ec87d0 | It reopens what d9d13073 closed on one lucky seed. The new script is excused |

### As strict, or stricter

| Commit subject | Verdict | Why |
|---|---|---|
| a173f5d6 Settle a restore's lost outside payments and swaps by what is known | Stricter | The test follows a renamed field. Eight open entries go |
| d571f699 Have the world repeat lost outside payments after the finish too | As strict, nearly | "None left" moves to the end, after a second `decide_all`, so a first listing that omits a payment now passes. Strict: compare the list with the count in `status` |
| 379de372 Demand again that an unheard mirror keeps its one extra commit | Stricter | The first form is back |
| e5bce430 Let a quiet journal show its last commit... | Stricter | Adds assertions |
| 351bebf9 Refuse an open API, and mend six small faults of operations | Stricter | Eleven entries go. `behind_proxy` is set-up only |
| 4d1bf4a8 Let a panic end one world, and not its sweep | As strict | A panic still fails the sweep |
| 9b884221 Keep a simulated acceptance of a loss until its first commit | As strict | The model follows the server |
| b86cadad Keep a destroyed site down until its restore | As strict | Removes a start that the real program refuses |
| 1a198773 Let a late receiver's clock jump with the others | As strict | The same 4 s, by the node's clock. A jump of the node's clock alone is no longer met by chance |
| ae633a9b Have a restored hub's operator take back each surplus | Stricter | A new demand. But it first deposits the sum, so a surplus that cannot be withdrawn (`surplus-in-a-hold-cannot-be-made-good`) would pass. Strict: deposit only what the treasury swept |
| 121e820e Pause a simulated keeper with its process | As strict | The model follows a real pause |
| 7b8b648f Count the roster in the size of a checkpoint's piece | Stricter | A new test |
| dc5274b8 Expect every world of the test to pass again | Stricter | No seed is excused. But 74 and 86 pass by changes to the world (1a198773, ae633a9b), not the product |
| bd1f3155 Keep two copies of upgraded history... | Stricter | Four entries go, one by 8949e38b's eased script |
| a69e9249 Have the world repeat a customer's whole lost window... | Stricter on the whole | New checks. `awaits_edition` now holds in 4 of 9 worlds with retention, for 6 of 9. Its count of restores from a lagging store is not in `MUST_HAPPEN` |
| 8fc6dfdd List three bugs that restores still have... | As strict | Excuses only new scripts |
| b90981bc Demand an open route under a free flood with the default count | Stricter | An exception goes |
| bd218d70 Charge the simulator's requests for every edge that they search | Stricter | A discount goes |
| d9d13073 Keep Fulfills in time across restarts, overloads and slow lines | Stricter | `should_panic` and three entries go. The mutant only follows a signature |
| d929478e List the refusals behind a slightly slower relay as open | As strict | Only the new form is excused |
| c3bcf049 Tie no forward to the copy of a bundle that is in flight | As strict | It is only the last tie-break |
| 6865342d Let a try only ask during a restore | Stricter | Four entries go. See the finds here for whether `lost-second-try-is-paid-twice` is mended whole |
| 8ce5e939 Let no restore or erasure undo a remittance's decision | Stricter | Three entries go |
| 580ab533 Check in the random world that no remitter passes its overdraft | Stricter | Adds checks |
| 855d1fc4 Keep a mark of its order's sums in a receipt; bb9d3498 Let a new process read its machine's load at once; 82c06ffa Find a point's slices... | As strict | Unit tests gain a field or a case. No assertion goes |
| 66ecb3a9 Format the new scripts; 43fe0aa6 Store a row's purpose within the engine's layers | As strict | Formatting |
| f7aa7351 Let the last pieces land before the outage | As strict | Set-up of an open bug. Its control no longer meets a charge with pieces in flight. Better: wait for `flying_out` to be 0, not 4 s |

## Changed checks in f7aa7351..ec99a1a9

| Commit | Verdict | Why, and the strict form |
|---|---|---|
| Leave the hub's restore unfinished in the test of a lost answer | **Weaker** | Every assertion stays, but the case is narrower. It had shown that a payout which the lost data made to a lost account is not given back by a hub that is *not* restoring. The next commit gives it back there (journal/hub-arrears.md admits it; the README does not, and the bug's note says "Cost: None"). Strict: run it with the flag both set and unset, or list the unset case as an open bug |
| End or list every movement that a hub's restore leaves open | As strict | `bank.rs` compares fingerprints in place of keys, within one member, where they are one-to-one. The rest follows new signatures, or adds tests. Six scripts leave `open.toml` unedited, so they must now pass. Note that the unedited `returned-hub-hides-wrong-retirement.py` now passes only by its "any Problem in status" branch; strict would demand a review that names `rent` |
| Match a restored hub's withdrawals by their fingerprint | **Weaker, until one line is mended** | The script's clerk followed CHANGELOG.md, whose line 29 still says "match it by `key`". That clerk still leaves a member unpaid, and no check has it now. Strict: change that line to `fingerprint`, and drop the fall-back to `key` |
| Let an old command give its warning as a refusal | Stricter on the warning, **weaker** on the listing | Both views must warn, and the confirmation is checked. But the old command had to exit 0 and list the row after the restore; now its exit code is ignored, and the new command fetches the row. So it passes though one noted withdrawal hides all ordinary ones from the old command. Strict: demand exit 0 of both `confirm`s (a refusal that contains "confirmed" passes), and take the number from the old command's own words |
| Give back an unanswered payout at a finished hub of 7ee4699c too | As strict | One script is only formatted, and the other gains `--old-hub`. `run.py` runs such a form by itself |
| Look for the warning on the first page of withdrawals | Slightly weaker | It drops `.*7\.00` and takes the first row. The mock notes every row, so little is lost, but `withdraw("7")` is no longer checked. Strict: note only the 7.00 row, page to it, and demand that the others have no warning |
| Give two tests' commands no option that they ignore | As strict | The same requests and assertions, without options that were not read |
| Have an approval do what its words say | As strict | Only additions. The browser file's shared set-up gains two accounts and a payment before the policy |
| Let unconfirmed commands be repeated, and refuse unused options | As strict | Its unit test only gains lines |
| The other four (Describe..., Keep rows..., Record a webhook..., Check every pairing...) | No existing check changed | |

## Changed checks in ec99a1a9..592c717c

From reading the diffs. Commits that only add scripts, or touch no check, are left out.

### This range

| Commit subject | Verdict | Why, and the strict form |
|---|---|---|
| Have the operator return the review in the checks that needed a guess | **Weaker**, on purpose | Five scripts and a unit test had demanded that money move with no operator. Now one acts. Balances and limits stay, and three checks gain demands. The reason is fair, but the old demand has no form and no open entry, unlike others of its kind. Strict: a `--strict` form in which nobody decides, listed as open. Also, one script filters memos for "never made", which the program no longer says |
| Charge no extra time to a share, and let erase ask only other nodes | **Weaker** | `short-of-cores-recovers-late` had to hold, and is now excused whole, so 24 late runs of 24, or one that never recovers, would pass. Strict: the plain form allows the two late runs and the two seconds that the entry names, and only `--strict` is excused |
| Try an upgrade's doubts against restarts, a real loss and a closed lane | Stricter in three new forms, **weaker** in the plain one | It had demanded no loss. It now allows a loss equal to the drift that the programs report, in every form, and `--lost` passes with no drift. Strict: drift is zero without `--lost`, and above zero with it |
| Restore the demands of the scripts that had come to expect their faults | Stricter, but **slightly weaker** in one | Each old demand is back as an open form, and plain forms only gain the right outcome. But `late-return-passes-position-limit` now passes if its second swap fails for any reason, and then never passes the limit. Strict: accept only a refusal that names the position |
| Keep the fourth mirror in three controls | **Slightly weaker** | These three have no control on three mirrors, so a `--three` form that fails for another cause looks like the open bug. The other three scripts keep theirs. Strict: keep three mirrors, and leave out the restart |
| Switch the window's two new guards off with the rest of it | **Slightly weaker** | A mutant with more switched off is easier to catch, and none shows that either new guard is tested alone. It is the right mutant for "no window". Strict: one more broken rule for each guard |
| Count the unmarked bundles from the first that leaves early | Same verdict, easier set-up | One early bundle in 240 s will do, for one in 30 tries, so early sending could nearly stop unseen here. Strict: the old set-up, on quiet cores |
| Lose the store before the upgrade in two scripts of released history | Same verdicts, changed case | The empty disk must now get all rows, which follows the new rule. `--released` gains a restart after the store's return, so it does not show that a running node reads again. Strict: leave that restart out |
| Give the witness, the audit and the world their strict checks | Stricter, with one stated allowance | Excuses go by flight, packet and value. A bundle that came before a fee was confirmed may pay any fee replaced since, which is exact. The witness now takes the node's word for a forward's source, but only among bundles that fit it |
| Excuse only the demands that short and thin accounts miss | Stricter | Two scripts that were excused whole must now hold but for one demand each |
| Measure how long a lane waits once its share would have bought a packet | As strict | A new measure. The old ones are computed as before |
| End a customer's claim on the floors when its bundle has left; Ask the next hop about what 0873548 left in doubt | Stricter | Three open entries go |
| Crash the relay with five packets open again | Stricter | Both forms run |
| Let an upgrade add T01 only to a payment that has not ended | Stricter | An excuse narrows |
| Hold the checker's lost sums to packets and lanes | Stricter | Two new checks, each with a doctored record |
| Crash both programs at once, also for 0.7 s | As strict | The same comparison with no margin. Two of four crashes are longer, for both programs |
| Give three scripts their triggers again | Stricter | Two new forms, and a longer watch |
| Give two changed checks the strict forms that their second reader names | Stricter | Fixed time limits. Rows must leave, or the status must say why not |
| Record the last sweeps, and the four seeds that they leave open; Keep a release final, and show that a cover has lapsed | As strict | The new open entries excuse no older script |
| Fix the console's known faults, each with a test in a browser | Stricter | New tests, and eight entries go. The one `todo` is a new test |
| Expect the treasury's banner with its thousands separator | As strict | The same words and sum |
| Also remount a mirror that ran on an old copy | As strict | Only the new form is spared the refill |
| Fetch an upgraded node's rows back, and stop again at a proven fork | Stricter | The next run must halt at a proven fork, where it had to serve. The new entry excuses a new script |
| Ask a peer without Open again for its overdue flights | Stricter | The world's restart of the peer goes, and a test is new |
| Limit the time that a failing store gives a return | Stricter | The wait has a cap |
| Let only a freeze refuse a key whose approval has just expired | Stricter | One refusal passes, for any |
| Stop only an atomic payment that is seen to trickle | Stricter | The stop and the charge must be taken |
| Let other fetches push out a simulated row that was fetched again | Stricter | The model can thrash again |
| Fund only the maker that is shown to be too short for a reimbursement | Stricter | One account, once |
| Mend what the fixes for restores brought, and what they missed | Stricter | Two unedited scripts must now hold. Six new entries excuse only new scripts |
| Demand the one exit that fits an interrupted payroll | Stricter | One exit, for three |
| Make four of the world's checks of restores strict again | Stricter | Each narrows an excuse, or adds a demand |
| Leave to the operator the payouts whose end a node cannot know | As strict | The posting that leaves the list is of zero. The one that joins it moves money |
| Give five checks of hubs the strict forms that their second reader names | Stricter | Each gains a case or a demand |
| Run the tests of cheats with marks and notices too | Stricter | Every assertion stays, on both kinds of link |
| Demand progress once a swallower behaves again; Demand progress past a swallower of 0873548 too | Stricter | An excuse narrows |
| Log where a row of the store was read unasked | As strict | Only a log line |
| Excuse only the value of flights that a closing has judged | Stricter on the whole | A cap by value, and "perhaps judged" goes. A flight that was called overdue and met a closing now counts even if its answer was heard, which is narrow |
| Let only what a replaying hop has had come again, and only so often | Stricter | By packet and by count |
| Excuse a low hold only if its payee's denials have used up the lane's limit | Stricter | By the sum denied |
| Excuse a pretending funder only at the hub that it disowns | Stricter | One more condition on the excuse |
| Write off no more than a restored node's lost books had sent | Stricter | The cap is how far its books went back. Flights that were open then count too |
| Expect the API's own status for a refused minimum | As strict | One status, and now the cause too |
| Let the witness take a repeated Extended for the same grant | As strict on time | Only the same amount may be said again, and it moves no expiry |
| Leave open that a restarted relay gives no extra time | **Weaker** than its parent, as strict as at ec99a1a9 | A new test goes with the rule that it tested. The gap is an open script of rank 1. Strict: the rule and the test, once the witness can judge it |
| Count what a replaying hop pays again at a node's own receiver | **Slightly weaker**, with a fair reason | A new allowance, exact by packet and capped by `replayable`. Unlike the one for outside receivers, it does not ask whether a replaying hop had that very packet. Strict: filter these by `was_kept` too |
| Judge a bill's wait by the world's own record of points | **Slightly weaker**, with a fair reason | A point in the payment's last second now excuses its failure. It no longer takes the node's word for that time. Strict: the payment looks once more at its timeout, and no second is allowed |
| Have a full maker withdraw what scripts' customers sold it | Same assertions, easier world | It is the step that the status advises, only at the limit, and for no more than those customers paid. But it goes by the maker's own position, so one that is counted too high gets the same help. Strict: compare that with the ledger first |

### Those that were called weaker before

| Commit subject | Verdict | Why |
|---|---|---|
| Demand no payment over a hold that its payee has spent on denied bundles | Mended | Only if the sum denied has used up the lane's limit |
| Expect no word from its hubs at a node that pretended to fund | Mended | Only at a hub that it reports as down, and where it has pretended |
| Let a reopened lane's loss explain what its closing left unanswered | Mended | It is capped by the value of the judged flights |
| Let a closing judge a flight that left unmarked before a crash | Mended | Flights that a crash may have lost no longer count |
| Count the STREAM packets that a replaying hop pays for again | Mended | Only packets that such a hop had, and at most `replayable` copies |
| Give short nodes money when a reimbursement waits for it | Mended | One maker that is shown to be short, once |
| Restart a swallower that poses as release 0873548 | Mended | The node asks again by itself |
| Have a restored node's operator write off its lanes' losses | Mended | Only restored nodes, and no more than their lost books had sent |
| Stop a trickling atomic payment before charging it | Mended | The charge may get only a temporary refusal |
| Keep a simulated row at hand for longer each time it is fetched again | Mended | 64 other fetches push it out |
| Count a return's 30 s only while its node's store works | Mended | A hard limit from the end of the faults |
| Allow a lost row's own key to pay if it comes over a day after the finish | Mended as asked | It takes the node's own time of the finish. The double payment after a day stays excused |
| Follow a repeat whose approval expires just before it | Mended | Only a freeze may refuse it |
| Let the witness take a broken link for a Delayed | Narrowed | A relay has only the time that its source gave. A sender's broken link still earns it, as the rule says |
| Count no script as hung before twice its usual time | Mended | One fixed limit for the one long script |
| Run the control of each open bug, and fail one that cannot set up | **Not mended** | Simulations still get 1,800 s by the wall clock, and the control still drops the case's options. That matters more now that many open bugs are forms |
| Let an upgraded node keep its rows in the script that loses its store | Mended | Rows leave or the status says why not, and `--new` remakes them |
| Finish the interrupted payroll after the restore | Mended | The exit follows from what had arrived |
| Mend three small faults of remittances | Unchanged | `charge-in-an-outage-leaves-receipt-open` is still open |
| Keep the refusals of a nearly full machine open, on twenty seeds | Unchanged | Still open |
| Leave the hub's restore unfinished in the test of a lost answer | Mended | It runs with the flag set and unset |
| Match a restored hub's withdrawals by their fingerprint | Mended | The changelog says `fingerprint`, and the clerk has no fall-back |
| Let an old command give its warning as a refusal | Mended as asked | Each `confirm` must exit with 0, with the old command's own number. A noted withdrawal may still hide others from it |
| Look for the warning on the first page of withdrawals | Mended | Only the 7.00 row is noted, and no other may warn |
| Have the world repeat lost outside payments after the finish too (a remark) | Mended | The list is compared with the count |
| Have a restored hub's operator take back each surplus (a remark) | **Not mended** | It still deposits the whole sum first |
| Let the last pieces land before the outage (a remark) | **Not mended** | It still sleeps for 4 s |

## The last changes

A fourth reader found the four patches stricter, and these weaker.

| Commit | Why |
|---|---|
| Undo the resumption of inherited local payments | The reopened bug's script is excused whole, as it was before the fix. Its control must hold |
| Give four checks the strict forms | A script that is open only in one form now has that form's control, and not the plain one |
| Give the script of 42,000 expiries cores of its own | Quiet cores make a late Fulfill less likely. It was taken back. The script is now scheduled with those that compute, on the same shared cores |
