# Checks that were changed after 8db4a7b

Read up to 4c7c215 by a second reader, who wrote none of them. From diffs and code only. Nothing was built or run.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 92d47f7* | `filing.rs`, the random test's restores | eased | Much is stricter, but two cases were dropped: a standby's data is never put back alone, and no restore starts with a revoked admin token, since the test first puts in the current one or a fresh one. Could hide: a restore that revives a replaced token, or a standby on old data that applies an edit again (O58, O60, O65). The new directed test starts with such a token, but does not assert that it stays revoked. | Draw all three restores for both instances. In some, start with the backup's own token, and assert that it stays revoked. List any sequence that then fails as open. **Done: it found `slip-after-restore-raises-limit`, and the rest is `config-edit-cannot-be-told`.** |
| 1a41257 | `reimbursement-at-new-price.py` | eased | The old demand was A73, and unlike the other two scripts' it can be met: who bears a price move is a choice. With no node failing, the connector is still 2% short until the script itself runs `unpaid pay`, and 8de77ac took that off the known issues. Despite the message, this script checks neither the listed account nor a second `pay`. | Keep the new form, and add the account and a repeated `pay`. Keep the old demand as a script in `open.toml`, or name the departure from A73 in the README's limits. **The old demand is back, as `connector-bears-price-move`.** |
| 42d43d6 | `paid-invoice-stays-open.py` | eased | The second payment now brings 95, so the script expects `open`, which is also what the bug gave. No other test returns one payment while another covers the invoice. Could hide: that very bug, put back. | Bring the whole amount from a plain STREAM sender that rounds up, return the small payment, and demand `paid`. Fail the set-up if less than the amount is released. **Done** in 7ebafdf. The second release fails it. |
| 8d48bdd | Checker, the staff's reviews | eased | A payout that came back to a closed account did need releasing. But every review of any unscreened account is now released, with no record, and no check reads those reviews. Could hide: a payment, deposit or returned payout that is held for no reason (C42), which used to fail the run. | Record each one. Demand that it matches a returned payout of that account, which was closed or full at the time. **Done** in 8596032. |
| 0fc39e5* | Witness, `stale_swaps` | eased | A swap now counts as stale only if prices were stale both when it came and when it left. The node prices it when it comes. Could hide: a swap at a stale price, if a reading arrives while it waits for the disk (C11, C46). | Judge by `had_stale_prices` alone. **Done.** |

## Doubtful

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| fa79095, d4eb688 | Audit, `owed <= earned` | doubtful | Stricter than before, but wider than "as much as that very payer was paid twice". In a run with `replay`, the allowance is all that the payer earned and was not seen to answer, on honest lanes too, and each of its lanes gets the whole of it. For a payer with no witness it is all that it ever earned. | Count only lanes from a replaying node, and compare with the sum of the payer's shortfalls. With no witness, take the replayer's own tally or allow nothing. **Done** in fc1f1c3. Honest relays pass a replay on, so their lanes count too, as far as each was paid again itself (seeds 6193, 9958, 12375). |
| 499c338 | Checker, a wallet's balance | doubtful | The sum is now exact, but any packet may be listed in place of being paid. A wallet that is never paid still passes if all is listed. `strict-checks.md` says "unless the sender heard the Fulfill", which is checked only for clients. | Allow a listed packet only if its answer was late, its connection broke, or a fault lay within its life. Add a doctored record. **Done** in e828931, for clients too. |
| 611a8df | A payment that a hop halved | doubtful | It adds the case that was asked for, but checks only the failure's words. `delivered` is not asserted, and shows the minimum of 9 where at most 5 arrived, against A86 and C30. That is not among the known issues. | Give the receiver's figure a field and assert it, or list the bug as open. |
| 5cdf6b8 | Checker, an invoice that is `paid` a little short | doubtful | The old check agreed with A91, which has such a packet rejected. The page that forgives the rest was written after the release (36a1a67). The sum is tiny, but every invoice gets the dearest asset's unit, whoever paid it. | Allow it only if a payer converted, by that payer's unit. Record the departure from A91. **Done** in 2209981: no rest is forgiven. |
| 19f1400 | Checker, the tries of a refund | doubtful | Sale by sale is stricter. But the old check agreed with A42 ("whole"), and the guide has allowed pieces only since ea35665. Nothing demands that a refund which fell short ever ends. Could hide: a rest that can never be sent. | After the faults, ask again for each refund that is partly paid, and demand the exact total. Record the departure from A42. **Done** in e3f8cd2. |
| 19c27f2* | Checker, `a_standby_takes_over`, through a log line | doubtful | It changes no line of the checker, but rewords the wait for a third mirror so that it contains `WAITS`. That wait is now excused too, whether or not the third mirror was down (C59). A later takeover is still demanded. | Match the two waits separately. Excuse this one only if the records show another mirror down or cut off. **Done** in d18200d. |
| 9747bf1 | Witness, expiry of a repeat with deadline 0 | doubtful | The late end now matches the strict form for b4b4ad1, and only a re-sent bundle gets it. But `earliest` is the moment of sending, so the bundle still leaves the checks of cap and credit at once. Could hide: repeats that pass a cap after a restart (C8). | Keep it in flight until its answer, or for the least that the node can wait. Otherwise list this among the allowances that stay. **Done** for relays in da682bf. A sender's own repeat is among the allowances that stay. |

## Confirmed

| Commit | Check | Verdict | Reason |
|---|---|---|---|
| 1a41257 | `known-client-takes-and-is-not-paid.py` | confirmed | No node can tell this packet from one never taken (A75). The listed account, amount and condition, one payment of two tries, and both balances are exact, across restarts. |
| 1a41257 | `relay-keeps-reimbursement.py` | confirmed | No money can cross the only relay while it passes none on. The relay must now gain nothing and the customer pay nothing meanwhile, and all five sums must end at 400. |
| 92d47f7* | `filing.rs`, the rest | confirmed | More kinds of edit, refused slips, lost receipts, and a takeover after any edit. As many seeds have restores as before. The check of tokens follows one token for each instance. |
| 0fc39e5 | Witness, the cause of a forward that waited | confirmed | Such a forward would have had no cause. It must match in conditions and next hop, and only copies of the same conditions are chosen among. |
| 98b9e4e | `packets.rs` | confirmed | Only `pub` was added. |
| 4a063c3 | `packets.rs`, helper `fulfill` | confirmed | Matches the strict form: every call asserts, and the second and the late answer must be refused. |
| 08434d7 | Checker, a second delivery | confirmed | Matches the strict form. The doctored repeat lies inside the old window. |
| bd667b9 | Checker, a client's balance | confirmed | Matches: the 9% is gone. Only a listed packet whose sender heard no Fulfill may go unpaid, which the old range allowed unlisted. |
| 2c0046e | Checker, `the_minimum_holds` | confirmed | Matches: no payment is skipped. |
| 17858fa | Checker, payees | confirmed | Stricter than was asked: no allowance at all. |
| 861d4ec | Checker, whole results | confirmed | Matches, but that the exception goes by when the order was placed, and not by which release answered. It applies only in an upgrade. |
| 7a1a1d7 | Checker, a statement's lines | confirmed | Matches: only a receipt's pieces are added up. A payout that was returned before an upgrade may lack both lines. |
| 5eddddf | Checker, an overpaid invoice | confirmed | Matches: one rounding unit. |
| eac9e26, 9157753 | The same check, expected to fail | confirmed | It was marked open, not widened. The product was then fixed, and the mark is gone. |
| 1be48c2 | Checker, ILP clients' accounts | confirmed | The exemption is gone. Lines of packets are held, as a sum, to the client's own record. |
| 65fb8e9 | Checker, a node's margin | confirmed | Stricter: it must equal the income, but in an upgrade. A maker's allowance follows what it handled. |
| 8009407 | Checker, `a_standby_takes_over` | confirmed | Two of the strict form's three parts. The first wait still needs only a restart within 30 s, but a takeover with steady mirrors must follow. **The third is done** in a3fb46c. |
| 854ce81 | The same, on several machines | confirmed | The old check saw only its own machine's restarts. A steady loss may now wait too, up to three times, but only after a restart within 10 s, and the takeover must still come. |
| 619be90, 94da5cb, 2897a3a | The checker's new forms | confirmed | The old forms keep their options and limits. `--machines` does not look at its drivers' exit codes, and should. **Done** in 828d15a. |
| 349b239* | Checker and test networks write `first-start` | confirmed | Set-up that a new journal now needs. No assertion changes. |
| 729d0ad | Simulator, probe for progress | confirmed | Matches: only a node that trusts no maker falls back. Its minimum also allows for the dearest honest route. |
| babd923 | Simulator, progress beside a hostile node | confirmed | Stricter. `never-fund`, dead lanes and short funding still excuse paying again. |
| ef89b8a, d1ba9d8 | Audit, allowances for lying prices | confirmed | Stricter: only the two acts that lie about prices earn them. |
| 13dd56d | A replay after a restart | confirmed | Matches the strict form. |
| 19b623c | A last packet that is rounded up | confirmed | Matches the strict form. |
| 494c18e | `paths.rs`, whole and short searches | confirmed | Matches the strict form. |
| 21a46ba | `batches.rs`, a flood's first refusal | confirmed | Matches. 3e1c462 records the departure from A103. |
| b72232a | `unread-pages-fill-memory.py` | confirmed | Matches: some get a page, and all others `busy`. |
| 6c94d59 | `recovery.test.js` | confirmed | Matches: payment is demanded, and the payer's balance is checked too. |
| 02c41be | Skipped ILP vectors | confirmed | Only the notice changed. They still pass when skipped. |
| b71b839 | `upgrading.rs`, history without advice | confirmed | The old advice for a part-paid payment was wrong. Advice is worked out from fields that are still compared, and c82ef4c checks it for four states. |
| c82ef4c | `attempts.rs`, advice | confirmed | Stricter: two more states, and the API's own field. |
| 524b9d2 | `btp.test.js`, a replaced token | confirmed | Stricter: the connection must close unprompted (O65). |
| 8ff7c34 | Console, a lane at 97% | confirmed | The set-up follows the bound's new rule. The assertions are the same. |
| 7a684ad | Browser, a payment in doubt | confirmed | After another test's hang no money had left, so the test's premise failed. The assertion is the same. |
| 517d740 | `unread-btp-answers-fill-memory.py` | confirmed | The old set-up needed an unbounded node. The flood is the same, and the peak is now held to the limit too. |
| 0bbc756, 1a3593b* | Refunds over a dear route, script and `selling.rs` | confirmed | They pinned a slippage that widened unasked (C38). The same outcome is demanded on stated terms, and a minimum of 82 must fail. |
| 0a9c8fb | The repeat of a reversed credit | confirmed | It pinned exit 0 for nothing credited (O75). The balances are the same. |
| 9291eca | A deposit at a hub that went back | confirmed | An exact refusal in place of "not credited". |
| 81d5b52* | A hub that is shown to have gone back | confirmed | Moved to `restores.rs` with the same three outcomes. It first waits out the hub's new wait for its nodes. |
| 0799f3e | A hub's line, and its replay | confirmed | Exact bytes still, and the old ones are read. The whole ledger is compared before the start, and other tests check balances after one. |
| 9ea72dd* | Model of takeovers, and a report's bytes | confirmed | The properties are the same, and the new guard is shown to be needed. That is at two starts and two payments, a size at which the model with all guards is ignored. |
| fee1de7, 19c27f2 | `witnesses.rs`, a start's wait | confirmed | It now names what is waited for. |
| 5ea2089* | A log of over a gibibyte | confirmed | The same requests and assertion, through a helper. |
| ea4e074 | Broken rule `ignore-the-minimum` | confirmed | The same fault and seeds must still be caught, now by the receiver's balance. |
| 6959369 | Broken rule `count-a-wrong-preimage` | confirmed | A smaller fault, with the same verdict. |
| 627d906, 2e8fb0d, a603f55 | Three patches of broken rules | confirmed | They follow the code. The faults are the same. |
| 5fb707f* | `packets.rs`, helper `unpaid` | confirmed | It reads every page, and the count is still compared. |
| 7c518b2*, 41d6f68*, 19e3770*, 63b2800*, 95ab9cc* | Returned payouts, wrong clocks, standbys, keys, orders of the guides | confirmed | Only added cases and assertions. |
| ae38ce8 | Witness, the cause of a forward that waited | confirmed | Pairing by condition was wrong where bundles share one. The node now names the outgoing id, but the conditions must still match, and a new broken rule depends on the pairing. |
| ae38ce8 | Two broken rules also skip rule 6 | confirmed | The new rule would have stopped the fault before the audit saw it. Their verdicts are the same. |
| 30eba53* | `restores.rs`, a hub's wait and a lost deposit's row | confirmed | The same wait must now outlast a restart. All three rows are named, in place of one row's amount, and the balances are still exact. |

## Also seen

- The fixes to the journal's copies (5ea2089, 349b239, f3dedc9, 95ab9cc) weaken no test of an upgrade. f3dedc9 changes the product, and 95ab9cc adds an order of steps.
- Signatures, moved helpers or messages only: 08642e4, f04da49, 1a6ca6b, f546983, b182f7d, a7ec4e2, 7c75a4f, b35cb79, 414ab9d, feb944d, and parts of 1a3593b, 349b239 and 94da5cb.
- `scenarios/` is unchanged, and no test file was deleted. New tests and scripts were not judged.

## From 7a2682d to 0eaa85c

By another reader, in the same way.

| Commit | Check | Verdict | Reason |
|---|---|---|---|
| a95189d | Checker, `states_mean_what_they_say` | eased | The old demand was wrong for a part that meets a nearly paid invoice (A93). But every part of an invoice that is `paid` by the run's end is now excused, even the first. Strict form: only if the invoice was paid when that payment ended, with a doctored record. **Done** in 2b9a749. |
| 1f299ee | Checker, an invoice's forgiven rest | eased | The one-unit demand can no longer fail a run, and was not shown to be wrong. It is listed as open. Strict form: fix the system, and take the check out of `OPEN`. **Done** in 2209981. |
| 4b2c34e | `two-old-copies-with-no-witness.py` | eased | Unchanged, but open again since its fix was undone. Strict form: count batch numbers by the hub's key, and demand that `renamed-unused-hub-halts-node.py` holds too. **Done.** |
| 4b2c34e | `returned-deposit-repeated-after-accept-vanishes.py` | confirmed | It releases open reviews before the same verdict. The bug leaves no review, so it still fails |
| 0eaa85c | `hub-standby-exits-after-new-asset.py` | confirmed | The standby is frozen for the restart alone, and still runs with its old assets |
| 9900d35 | Witness, a question that a relay passes on | confirmed | The old limit was time zero. The new one is the relay's own wait |
| 6b8e92b | Witness, `stale_swaps` | confirmed | The strict form that was asked for above |
| dda7d01 | `connector-bears-price-move.py` | confirmed | The script as it stood before 1a41257 |

## After 0eaa85c

| Commit | Check | Verdict | Reason |
|---|---|---|---|
| 1a18ea4 | Doctored record of an invoice that is `paid` short | confirmed | The record is the same. 1f299ee had moved its demand to another check, and the old one caught it only by chance. While that check was open, being caught failed no run. It is closed now, and the record lacks one billionth |
