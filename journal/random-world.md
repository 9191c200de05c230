# One random world

The project's random tests found about 13 of its 686 bugs. They were three worlds that never met: scenarios had makers and
hostile peers, `edge` had ILP clients, and `trading` had invoices. None set `accept_loss`, and seven runs in eight had at most 4 s of traffic.

## The yardstick

Twenty old fixes were drawn before any of the world was written. Each is taken out in turn, and the world should notice.

The 642 pages of `journal/bugs` at 0873548 that have a "Fix" were sorted by name, and shuffled with Python's
`random.Random(20270108).shuffle`. These are the first twenty whose fix is in the engine, the ledger or the journal, and in no
mechanism that was about to be deleted (repeats, questions, ceilings, trials, blame, mirrors' write-offs, and the sifting of configs).

| Place | Fix | First world | Last world | Caught by, or why not |
|---|---|---|---|---|
| 1 | released-debt-counts-as-equity | missed | missed | No hostile act releases what it has earned |
| 3 | busy-lane-fails-exact-payments | missed | 896 | `crowds` |
| 8 | rewind-skips-raise-after-accept | missed | missed | The world draws its two rollbacks, but seldom in the order that it needs |
| 10 | restored-mirror-lets-fenced-primary-commit | missed | missed | The check is there. No storm has met the moment |
| 12 | hung-peer-leaves-status | 41 | 3 | `status` |
| 13 | closed-name-inherits-unpaid-packets | 1 | 6 | `trading` |
| 14 | standby-trusts-mirror-that-went-back | missed | missed | The simulator cannot put a process's memory back |
| 15 | unreachable-maker-counts-as-room | missed | 21 | `limits` |
| 16 | listed-pending-is-forgotten | 6 | 7 | `crowds` |
| 18 | chain-of-makers-multiplies-spread | missed | missed | No hostile act builds such a chain |
| 19 | restart-forgets-stranded | 3 | 4 | The replay |
| 21 | crumb-of-invoice-cannot-be-paid | missed | 154 | `bills` |
| 23 | whole-limit-is-rounded-down | missed | 21 | `limits` |
| 24 | healthy-standby-raises-mirror-alert | 2 | 2 | `status`, at rest |
| 25 | defaulted-request-matches-any-method | missed | 3 | `keys` |
| 26 | fee-skips-room-check | missed | 8 | `limits` |
| 27 | written-off-piece-strands-rest-of-refund | missed | 48 | `trading` |
| 28 | replaced-hung-mirror-stops-start | missed | missed | No script replaces a mirror. The new rules for voters have since deleted this fix |
| 29 | longer-prefix-takes-route | missed | 1 | `edge` |
| 30 | free-rejects-cut-honest-link | missed | missed | No world has a slow line |

Places 2, 4, 6, 7, 9, 11, 20 and 22 are fixes in the server, the console or a command. Place 5 is a repeat's, and 17 is blame's.

A number is the first seed that fails with the fix taken out, and passes with it in. **The first world caught 5, in seeds 1 to 300. The last caught 13, against a target of 15.**
In the last world the fixes at places 1 and 8 had seeds 1 to 400, and the one at 10 had those and about 290 more with standbys. Those at 14, 18, 28 and 30 were not run again,
since nothing that they need was added. For 3, only the calm worlds were searched beyond about seed 220.

Neither score is blind. The list was known while the first world was written. `keys`, `bills`, `limits`, the announced routes, quicker write-offs and
exact payments at their own quote were added after the first score, for the kinds of request that it showed to be missing. Each checks a stated promise on drawn
inputs, but a fresh draw of twenty would probably score nearer the first figure. Most old bugs need a rare input more than they need two faults at once.

**Measured again near 3ba983cf, the world catches 15.**

| Place | 1 | 3 | 8 | 12 | 13 | 15 | 16 | 19 | 21 | 23 | 24 | 25 | 26 | 27 | 29 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Seed | 1 | 421 | 882 | 6 | 6 | 133 | 9 | 9 | 154 | 21 | 2 | 3 | 8 | 45 | 1 |

Place 1 is caught since balance sheets are read all through a run: at rest, every debt to a peer is paid. Place 8 needed no change, only more seeds: about 190 that put back both a node and a hub.
For 3, only calm worlds were searched. Storms now also part a journal's machines from each other, but 198 worlds with standbys and three mirrors still missed place 10. Places 14, 18, 28 and 30 were not run.

[`random-world-fixes-out.patch`](random-world-fixes-out.patch) applies to the commit that last changed it. Build it, and run `TALLOW_TAKE_OUT=NAME tallow sim --seeds 1000`.

## The design

| Choice | Turned down | Why |
|---|---|---|
| Scripts beside a scenario's run | A new world on `Rig`, as `edge` and `trading` were | The audit, the hostile peers and the market all work from a scenario's plan. The audit needed one addition: what the other customers paid and got |
| A script is an `async fn` on a one-thread pool | State machines on an agenda | The businesses' model needs one request to end before the next. As futures the old tests kept their shape, and a new script is about 50 lines |
| Rollbacks in a second act, after the audit | Excusing the node in the audit | Every rule of the audit is untrue for books that went back. Excuses would have blinded it in the first act too |
| Mirrors of its own for a process that goes back | Putting back its part of shared mirrors | A mirror keeps all its clients in one log |
| A jump adds to every clock at once | Idling | An idle second still costs heartbeats and prices. A jump costs one round at each process |
| Thin traffic, with 3 s of dense traffic around the storm | Dense traffic throughout | A short scenario costs 0.16 s of CPU, and a world of 46 to 130 s about 0.65 s. That makes 20,000 worlds about 7 minutes of 30 cores |
| The replay is compared by checkpoints | A comparison of each field | A new record is covered without any work |

## Wrong guesses

- **That a replay equals the live state exactly.** 99 of the first 100 seeds failed, most for that. Kept answers, the lowest fees, a hub's last mark, a position's last price
  and a payment's tries are journalled late or never, on purpose. `Lasting::of` lists them, and all else is equal.
- **That a calm world can deliver any payment.** Some plans have no way that passes each node once, and some have a maker that never gets a price. Twenty resets a second are not calm either.
- **That `edge`'s exact amounts hold anywhere.** Its relays all took the same fee. With different fees an exact outside payment brings up to their difference too much, and a reimbursement that much too little.
- **That a hostile hop only takes.** It can pay for a packet itself, or repeat one at its own cost, so a receiver may have more than its sender says.
- **That a broken invariant could just restart the node.** It broke again at each start, and such a seed took a hundred times as long. The run now stops waiting.

## What it has found

| Bug | By |
|---|---|
| [waiting-maker-keeps-swaps-room](bugs/waiting-maker-keeps-swaps-room.md) | The recount, in the first 100 seeds |
| [written-off-payment-ends-partial](bugs/written-off-payment-ends-partial.md) | `trading` |
| [maker-through-another-counts-as-room](bugs/maker-through-another-counts-as-room.md) | `limits` |
| [large-order-cannot-pay-crumb](bugs/large-order-cannot-pay-crumb.md) | `bills` |

## Seeds that failed

Seeds 50,001 to 53,000 ran at 3c0053a3, and 15 failed. The 20,000 clean seeds that were aimed for have not been run. Any change to the engine moves what a seed does.

| Seed | Shows | As far as is known |
|---|---|---|
| 50383 | Rule 4: a payer owes more than its timely Fulfills | The witness was wrong. Both mirrors were paused, so a Reject never committed, and the witness dropped that flight for its age. A crash brought it back, and its Fulfill rightly counted. A flight is now followed until its `Forget` |
| 50724 | An outside receiver has one packet more than a `complete` payment sent | [Fixed](bugs/denied-packet-arrives-twice.md). A node on its way was put back and accepted the loss |
| 50836 | The operator cannot charge a doubt | The last node's only peer had performed `never-fund`, so the reimbursement had no way. Only a write-off ends its offers, and the script now makes one |
| 51355 | A sender cannot pay again: the maker has no live price | The lab's liar signed a spoilt forgery of its own node, with the last sequence number. Readers rightly refused that maker for good, and the sender followed only it. The liar now signs no forgery |
| 52125 | A frozen peer is not named as hung | The check was wrong. `edge` had reset that connection, and the peer rightly showed as down. The check now asks the network which connections were reset |
| 52149 | A row of unpaid packets has twice a packet's amount | A hostile hop replayed the packet, and copies share a row. The node had died with two of them out, and the connector took both. The check now takes a sum of copies |
| 52716 | The world's own receiver panicked at a hostile hop's data | It now refuses such a packet |

At c5f90245, 6 of seeds 60,001 to 64,000 failed. Three looked like kinds above. In 60262 a maker had no money left to reimburse a connector, which is a stated wait.
In 60874 a hostile hop that posed as the previous release swallowed a bundle, and the payment stayed in doubt where the script expected an end. The posing played no part: only a new connection asks about an overdue flight.
63207 looked the same, and was not. A hop had paid an old packet twice more by itself, so the receiver's total did not add up. Both are stated waits, and the scripts now end them.
Takeover draw 13 once drifted by 6.879312. That build, with only [seed 734's fix](marks.md#a-second-reading) added, runs it clean.

## 5,100 more seeds

At 5d92f10f, 20 of the seeds from 100,001 failed. A seed in brackets shows the same symptom, and was not traced.

| Seeds | Cause | Whose |
|---|---|---|
| 102152 (102671) | [A return dropped a rejected flight's money](bugs/return-drops-rejected-flight.md) | The product's |
| 101949 | [Two routes took one panel from each other](bugs/two-routes-take-one-panel.md) | The product's |
| 101304 | [A falling price outran an exact packet](bugs/falling-price-outruns-exact-packet.md) | The product's |
| 100001 and three more | The check of due flights borrowed the mesh twice, and panicked | The lab's |
| 100338 (103888) | The treasury swept away what scripts had paid in for their customers | The lab's |
| 101053 and four more | A write-off judges overdue flights in the lane's whole units. The check allowed that only after a closing, and in the client's unit | The lab's |
| 102205 | A swallower had used up the credit of every lane to it, which is the bound at work | The lab's |
| 101845, 104465 (100323, 104092) | A swallowed flight waits for a new connection, and some scripts did not make one | The lab's |

A seed's profile is flat: `memmove` has 6%, and nothing else over 2%. So no cheaper seed was built.

After those fixes, 1 of seeds 200,001 to 201,540 failed. In 201229 a firm quote failed with T99 in a calm world, and nothing was sent. The one route whose price others confirmed had refused once with T04,
and was not tried again in 30 s. A payment offered again only the cheapest route that it had failed on, which c24fb08e changed. The seed has moved, so that is by reading, and has no test.

Of about 2,250 from 300,001, eight failed. In four, `dealing` hedged while `settings` had stopped the maker, and it now waits. In 300801 a lane was closed with one flight overdue and one still open. The open one seemed to explain most of what the peer had captured, so the node bore a loss that was its customer's,
within the bound. A closed lane is now judged once its open flights have ended. A write-off is still judged at once.
In 301574 a node and one of its mirrors were each killed for under 0.1 s, close together. The node's start then waited 5 s for a mirror, so its peer's flights expired, within the bound. [A start now asks again sooner](voters.md#a-mirror-that-dies-in-the-middle-of-a-start).
In 301742 and 301770 a payer of dollars could not pay an invoice's last 3 or 34 billionths of a shilling: R01, with nothing sent. [Both are fixed](bugs/crumbs-and-raised-fees.md).

## 10,900 more seeds

Each build was a branch, with some of the fixes below. All but the last had the switches that take fixes out, turned off. The 20,000 clean seeds have still not been run.

| Build | From seed | Ran | Failed |
|---|---|---|---|
| 7ee4699c | 500,001 | 238 | 1 |
| With the strict checks, partitions and the fix of the spin | 513,001 | 599 | 0 |
| Near 3de5aa47, with new scripts for old history | 520,001 | 796 | 8 |
| Near 3ba983cf | 530,001 | 927 | 15 |
| With the first forms of the last three fixes | 540,001 | 2,880 | 9 |
| Near 57ea7bd0 | 550,001 | 5,453 | [6, which are open](bugs/untraced-worlds.md) |

About 220 more ran while the check of balance sheets was being written, and 16 failed on its first forms, which forgot a closed lane's remainder.

| Seeds | Cause | Whose |
|---|---|---|
| 500013 | [An idle process ran rounds without a pause](bugs/idle-process-spins.md) | The product's |
| 530076 | [A hub that had restarted counted as down](bugs/restarted-hub-counts-as-down.md) | The product's |
| 530387, 530870, 530881, 542565; 540928, 541850 | [A return read a row in the store](bugs/return-ends-on-stored-row.md), and the first form of that fix | The product's |
| 540783, 541250, 541612 | [Dropped history was shown as damage](bugs/dropped-history-shown-as-damage.md) | The product's |
| 400159 | "Accepted 1 bad snapshots". Frames may wait behind a bundle whose receipt is looked for, and the witness judged the last price frame as the accepted one. A flood of forgeries came in that world. The seed's build is gone, but a rig shows the same false alarm | The lab's |
| 520016, 520178 | Without the reserve, a maker had no money for the scripts' swaps | The lab's |
| 520070, 520518, 520689 | A script emptied the only copy of a node with no mirrors | The lab's |
| 520328 and eleven alike | A hub lists no withdrawal that its backup lacks, and the store had ended with its script | The lab's |
| 520491, 540531, 542695 | A closed lane's loss was right, but the hub shows only a sum in whole units, so its share among flights is a guess | The lab's |
| 530609 | A hop paid a fulfilled packet again with its own money | The lab's |
| 540969 | A keeper was started while its process was paused | The lab's |

## 8,000 more seeds

Each seed ran in a process of its own.

| Build | From seed | Ran | Failed |
|---|---|---|---|
| 15ec87d0 | 600,001 | 2,619 | 12 |
| With the first fixes of the lab | 603,001 | 503 | 1 |
| With all fixes of those thirteen | 610,001 | 2,995 | 8 |
| With the fixes of those eight | 620,001 | 1,367 | [4, which are open](bugs/untraced-worlds.md) |
| 9fadaf68 | 630,001 | 500 | 0 |

| Seeds | Cause | Whose |
|---|---|---|
| 109, 603149 | [An unfinished point hid the last whole one](bugs/unfinished-point-hides-the-last.md) | The product's |
| 600245 | [Each checkpoint of a tiny log called for the next](bugs/checkpoints-call-for-the-next.md) | The product's, at the lab's sizes |
| 74, 600441, 600729, 602277 | A receiver that books a packet 4 s late did not jump with the clocks, so it booked after the node had rightly stopped asking | The lab's |
| 86, 600483, 601766 | Nobody took back a restored hub's surplus. The node spends none of it, and the treasury counted it as the node's money | The lab's |
| 600656 | A return waited for a failing store, and then for rows that the simulated cache forgot between its tries | The lab's |
| 600884 | A keeper went on while its process was paused, so its news of an edition was dropped | The lab's |
| 601178 | A jump of 400 days ended an approval between its reading and its repeat | The lab's |
| 601450, 602113 | A jump put a lost row's repeat over a day after `restore --finish`, and it was paid again | A stated limit |
| 601764 | A hop paid a STREAM packet again with its own money | The lab's |
| 610220 | A closing left a sum unanswered, and the lane was opened again | The lab's |
| 610592 | A payee that recants had used up its hold, which is the bound at work | The lab's |
| 610865 | [The witness missed flights that a closing judged just after a crash](narrowed-excuses.md#a-wrong-guess) | The lab's |
| 611098, 611384 | A node that had only pretended to fund took its hubs to have gone back | The lab's |
| 611481 | Nobody wrote off a restored relay's losses, so its lane stayed dead. The seed moved before the fix was tried | The lab's |
| 611614 | A maker that the scenario keeps short could not take a reimbursement. It is now given money, and must then take it | A stated wait |
| 612492 | [A peer without `Open` was never asked again](bugs/peer-without-open-is-never-asked-again.md) | The product's |

Earlier sweeps at 7ee4699c had shown three more faults of the lab, which were mended by reading, since their seeds have moved. An acceptance of a loss was spent before its first commit (9102644).
The end of a pause started a destroyed node (9205514). The witness tied a forward to a replayed id (9102462).

A wrong guess: that 600656 was only a failing store. Not counting the store's bad seconds moved its failure by 29 s, and the cache was the rest.
