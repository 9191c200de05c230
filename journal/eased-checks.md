# The checks that were eased before the fourth release

Between 0873548 and 7ee4699c, 35 checks became weaker, and some came to demand the fault that they were written to show.
Where a script has a `--strict` form, that has the old demand. Its plain form bounds the harm, and allows the right outcome too.

| Check | What it demands now | Outcome |
|---|---|---|
| dead-hop-must-now-block-other-routes | A payment of 100 to a healthy node completes | [Open](bugs/dead-hop-in-hub-outage-blocks-funded-route.md), since the bound forbids it: `flights/dead-hop-in-hub-outage-blocks-funded-route` |
| maker-may-pass-its-position-limit | A position of at most 1,000 | [Open](bugs/returned-withdrawal-passes-position-limit.md): `flights/returned-withdrawal-passes-position-limit` |
| six-mirror-scripts-got-a-fourth-mirror | Commits with three mirrors too | [Open](bugs/three-voters-stop-at-a-restart.md): the `--three` form of all six |
| crashes-are-compared-only-on-quiet-cores | As many payments as 4724764, which runs at the same time. Two of four crashes last 0.7 s | Holds. It still runs on quiet cores |
| week-has-no-floor-on-its-spread | Over 2 USD of spread, and no position that turns round | Holds |
| checker-writes-off-any-lost-sum | Each `lost` is recorded. A client's is a sum of its unfulfilled packets. A node's accounts lose no more than its lanes, with 0.1% for its fee, or 5% for a maker's prices | Holds |
| lost-commits-are-the-expected-result | A refusal, or the confirmed credit | `journal/unheard-copy-loses-last-commit` holds. [Open](bugs/loss-that-no-hub-heard.md): `journal/loss-that-no-hub-heard --strict` |
| hub-outage-may-stop-a-sound-node | Payments complete with no operator | Open: the `--strict` forms of [`journal/reboot-in-hub-outage-stops-node`](bugs/reboot-in-hub-outage-stops-node.md) and [`journal/accept-loss-in-hub-outage-stops-receipts`](bugs/accept-loss-in-hub-outage-stops-receipts.md) |
| client-is-charged-only-by-hand | A client that paid in 100 has no more, with no operator | [Open](bugs/client-keeps-what-a-cut-lost.md): `peers/client-keeps-what-a-cut-lost --strict` |
| connectors-may-be-paid-short | The connector is paid what it delivered, the payment ends by itself, and `delivered` is what arrived | Open: the `--strict` forms of [`connectors/connector-bears-price-move`](bugs/connector-bears-price-move.md), [`connectors/unconfirmed-price-holds-reimbursement`](bugs/unconfirmed-price-holds-reimbursement.md) and [`connectors/halved-packet-is-counted-at-its-minimum`](bugs/halved-packet-is-counted-at-its-minimum.md) |
| fast-clock-must-end-a-payment | `complete` | [Fixed short of a reboot](bugs/fast-clock-ends-payment-early.md): `payments/fast-clock-ends-payment-early --strict` |
| crash-test-has-nothing-in-flight | A payment of 435 after a crash with five packets open, and with none | Holds, after [a fix](bugs/peers-restart-shrinks-senders-share.md) |
| faults-meet-only-sole-payers | In `outside/default-order-meets-faults`, orders without the field meet five faults. Each completes or shows its doubt, and the books are right once that is settled | Holds. A packet that the operator charges is in `sent`, and not in `delivered`. Only part of the strict form: the checker's orders still all have `sole_payer` |
| three-scripts-lost-their-trigger | `pay-refused-after-takeover-was-paid --reset` meets a 401, `known-connector-credited-twice --expired` fulfils after its reimbursement, and `repeat-is-inflated-to-a-rejected-bundle` waits 10 s | Holds |
| upgrade-may-add-t01-to-any-payment | Only a payment that was pending, or abandoned with money still in doubt, may gain a T01 | Holds |
| two-postings-are-never-spoilt | Both are spoilt, under the engine's test of an earlier release's lost deposit | Restored in `tests/broken-rules/postings.py` |
| world-resets-links-to-end-any-stall | No link is reset. The node asks again by itself, and every payment to an honest node must end | Holds |
| any-hostile-node-excuses-outside-payments | Cost, exactness and surplus are checked in every world. The wires show who had each packet. A receiver may have more only by packets that a hostile hop had and their sender did not count. Each hop that skims or garbles allows 3% less | Holds. **Still eased:** the cost is not checked, and an exact amount may double, if a node on that payment's route has false prices |
| invoice-may-be-credited-again | No more than the distinct packets that came. Beyond what its payers were told, only packets that a hostile hop had and their sender did not count | Holds |
| second-copies-excuse-missing-money | Only what the node shows as taken twice or still at risk. That sum never grows past the limit in force | Holds. A drill checks only the default limit, which it never lowers |
| noticed-fulfill-need-not-count | A noticed Fulfill counts, unless that very flight was overtaken when its notice came | Holds |
| closed-lane-loses-its-check-of-drift | Drift is exactly `lost` plus `written_off`. A closing excuses only the flights that it found unended, there and in the checks of credit and of flights given up. A write-off excuses none | Holds. **Still eased:** those flights allow any sum up to their value, since the payer's wire does not show which were fulfilled. A client's loss may be a unit low for a lane with a judged flight, since a hub shows no less |
| overdue-money-has-only-a-ceiling | In the world, an account's `overdue`, `lost` and `unanswered` fit what its own flights took, with nothing for prices: those that are open, had a late Fulfill, or met a closing | Holds. **Still eased** in a drill's closing, which allows what hostile peers' lanes have overdue, with 15% for prices |
| world-writes-off-doubts-that-stay | The replaying hop must be on the payment's route | Holds |
| new-fee-need-never-apply | The new fee, of every bundle that arrives after the order is confirmed | Holds |
| witness-lets-look-alikes-pass-caps | The node names each forward's source, which must fit it, and takes its whole value of that lane's `cap_in`. The broken rule is `admit-repeats-over-the-cap` | Holds. **Still eased** for a bundle that waits behind a read of the disk, whose source is guessed as before |
| progress-is-asked-of-fewer-senders | Swallowed flights excuse a sender only while their peer still misbehaves | Holds. A hold that its payee has emptied by denied bundles excuses it too, as the bound demands |
| cheating-tests-run-without-marks | The tests whose layers only change frames run with marks and notices, and without | Holds. Layers that hold, drop or copy frames still run without |
| worlds-have-more-money-and-room | Only makers have more money and room, and only in worlds that begin calm | **Still eased** there. Without them, 2 of 267 mild worlds fail on a maker's T04, and no check yet tells whether it was truly at its limit. Scripts' deposits also stay with their nodes |

The witness also knows [`Extended`](delayed-fulfills.md). A relay may wait, and offer, only the time that its source gave, and must count a Fulfill that comes within what it offered.

## Set-ups that failed now and then

- `peers/crashes-halve-a-lanes-room` now runs both programs at once, and held nine times in nine on a busy machine. It still allows no margin.
- `peers/false-marks-and-notices --unmarked` now waits for its first early bundle, and held five times in five there.
- `payments/closings-crawl-after-outage` is not mended, and still needs quiet cores. It needs 1,800 payments to leave at once. On a full machine the node's window lets about ten leave, so all eight tries failed there.
