# The faults that the journal admitted at 7ee4699c

A reading of this journal listed 83 ways in which that release could fail. This is what became of each.
An open one has a test that is expected to fail. A limit is one that the brief allows, or that no node could tell from an honest history.

## Loss or wrong answer

| Fault | Outcome | Entry, or reason |
|---|---|---|
| restore-repeats-money-sent-while-store-down | Fixed | [Its entry](bugs/restore-repeats-money-sent-while-store-down.md) |
| repeat-after-finish-fails-though-paid | Fixed | [Its entry](bugs/repeat-after-finish-fails-though-paid.md) |
| keyless-payroll-pays-twice | Fixed | [Its entry](bugs/keyless-payroll-pays-twice.md). A row with no key whose receiver is corrected is still a new row: nothing tells it from one |
| two-bad-voters-lose-silently | Open | [loss-that-no-hub-heard](bugs/loss-that-no-hub-heard.md) |
| late-copy-loses-confirmed-commit | Fixed | [unheard-copy-loses-last-commit](bugs/unheard-copy-loses-last-commit.md), but for the last half second before a crash, which looks like an unconfirmed write |
| retention-leaves-one-copy | Fixed | [Its entry](bugs/retention-leaves-one-copy.md) |
| denied-packet-still-arrives-twice | Limit | [denied-packet-arrives-twice](bugs/denied-packet-arrives-twice.md). STREAM takes a sealed packet whenever it comes. The hop pays with its own money |
| exact-outside-payment-is-off-by-fees | Fixed | [Its entry](bugs/exact-outside-payment-is-off-by-fees.md) |
| short-double-kill-expires-flights | Fixed | [mirror-silent-in-a-start-costs-ten-seconds](bugs/mirror-silent-in-a-start-costs-ten-seconds.md), and [a start asks again sooner](voters.md#a-mirror-that-dies-in-the-middle-of-a-start) |
| untraced-worlds | Open | [Its entry](bugs/untraced-worlds.md) |
| full-size-audits-failed | Not run | It takes 256 cores. That the lab was at fault is still only inferred |
| late-return-passes-position-limit | Open | [returned-withdrawal-passes-position-limit](bugs/returned-withdrawal-passes-position-limit.md) |
| old-partial-receipts-say-complete | Limit | [part-paid-to-a-wallet-is-complete](bugs/part-paid-to-a-wallet-is-complete.md). The receiver was never told the whole amount |
| old-site-confirms-past-the-window | Limit | A site that is cut off from its store cannot tell a restore from a dead store, which must not stop remittances. So the guide's first step is to turn it off |
| restore-forgets-receipts | Limit | A backup lags, and the receipt is in the stated lost window. `deposit --lost` puts it back: [refund-of-lost-receipt-cannot-be-repeated](bugs/refund-of-lost-receipt-cannot-be-repeated.md) |
| hub-on-three-machines-serves-old-data | Fixed in part | [spread-hub-confirms-payout-on-old-data](bugs/spread-hub-confirms-payout-on-old-data.md). A loss that only absent members saw takes two bad voters, as in [loss-that-no-hub-heard](bugs/loss-that-no-hub-heard.md) |
| rejected-client-packet-was-paid | Open | [client-keeps-what-a-cut-lost](bugs/client-keeps-what-a-cut-lost.md) |
| starvation-makes-honest-drift | Open | [surge-loses-money-between-honest-nodes](bugs/surge-loses-money-between-honest-nodes.md) is fixed, and [rolling-restart-collapses-a-busy-mesh](bugs/rolling-restart-collapses-a-busy-mesh.md) is what is left |
| delivered-overstates-halved-packet | Open | [halved-packet-is-counted-at-its-minimum](bugs/halved-packet-is-counted-at-its-minimum.md) |
| connector-bears-price-move | Open | [Its entry](bugs/connector-bears-price-move.md) |
| wrong-clock-misplaces-statement-lines | Limit | [one-slow-row-moves-a-day-of-lines](bugs/one-slow-row-moves-a-day-of-lines.md). Two histories leave the same rows. No line is lost or doubled |
| treasury-may-overshoot | Fixed | [Its entry](bugs/treasury-may-overshoot.md) |
| invoice-takes-small-change-too-much | Limit | A payer in cents cannot hit every amount. The invoice shows what came, and takes nothing extra from a Tallow payer: [old-payer-overpays-invoice](bugs/old-payer-overpays-invoice.md) |

## Security

| Fault | Outcome | Entry, or reason |
|---|---|---|
| hidden-cancellation-is-paid-out | Fixed | [Its entry](bugs/hidden-cancellation-is-paid-out.md) |
| second-unversioned-file-undoes-first | Fixed | [Its entry](bugs/second-unversioned-file-undoes-first.md) |
| free-bundles-starve-a-relay | Fixed | [free-flood-shuts-honest-route](bugs/free-flood-shuts-honest-route.md) |
| receiver-takes-both-copies | Limit | [Its entry](bugs/receiver-takes-both-copies.md). It costs at most `copy_limits`, a limit that the node sets, as the brief demands |
| returns-drain-the-cover-budget | Fixed | [Its entry](bugs/returns-drain-the-cover-budget.md) |
| prices-need-no-second-approver | Fixed | [Its entry](bugs/prices-need-no-second-approver.md) |
| swap-passes-money-round-screening | Open | [Its entry](bugs/swap-passes-money-round-screening.md) |
| connector-takes-limit-of-exact-payment | Limit | [hop-takes-limit-of-exact-amount](bugs/hop-takes-limit-of-exact-amount.md). With no price, a dear connector looks like a thief. The sender's stated `amount` holds |
| hostile-receiver-keeps-atomic-pieces | Limit | Pieces could be taken back only with hashlock channels, which the brief forbids. The payment shows what was kept |
| denied-notice-robs-crashed-relay | Limit | The brief allows a lying peer its bound, and [this is within it](notices.md) |
| erased-key-lingers | Limit | Tallow does not own snapshots or a bucket's old versions. The guide lists the copies to delete. Erasing one person would be a new feature |
| hub-total-proves-no-balance | Limit | A hub is trusted, and signs each member's own statement. No proof of the total is promised |
| guide-sees-payees-and-takes-floods | Limit | It applies beyond 33,000 nodes. The memory has a stated limit, and hiding payees is not promised |

## Crash or hang

| Fault | Outcome | Entry, or reason |
|---|---|---|
| overload-collapses-at-ten-times | Fixed in part | [surge-queues-for-its-whole-length](bugs/surge-queues-for-its-whole-length.md). In the first run below nothing is lost, and all is well a second after the surge. What arrives meanwhile still misses its target |
| bad-hour-collapses-at-full-rate | Not run | It takes over 256 cores |
| three-voters-stop-at-a-restart | Open | [Its entry](bugs/three-voters-stop-at-a-restart.md) |
| swallowed-flight-waits-for-new-connection | Fixed | [Its entry](bugs/swallowed-flight-waits-for-new-connection.md) |
| absent-member-stops-rebooted-hub | Fixed in part | [retired-node-stops-rebooted-hub](bugs/retired-node-stops-rebooted-hub.md). Otherwise a reboot of every voter looks like a snapshot, and only that member may know better. A hub on three machines does not wait |
| reboot-in-hub-outage-stops-node | Open | [Its entry](bugs/reboot-in-hub-outage-stops-node.md) |
| accepted-loss-stops-receipts | Open | [accept-loss-in-hub-outage-stops-receipts](bugs/accept-loss-in-hub-outage-stops-receipts.md) |
| outside-payment-stays-in-doubt | Open | [unconfirmed-price-holds-reimbursement](bugs/unconfirmed-price-holds-reimbursement.md). With a spoilt total the node cannot know, and says so |
| declined-packet-waits-out-expiry | Limit | [own-packet-waits-out-its-expiry](bugs/own-packet-waits-out-its-expiry.md). The crash lost the answer, so the packet may still arrive. The payment's `failed` is true |

## Other broken promises

| Fault | Outcome | Entry, or reason |
|---|---|---|
| loans-skew-short-accounts | Fixed in part | [Its entry](bugs/loans-skew-short-accounts.md). What is left is in [short-account-splits-unfairly](bugs/short-account-splits-unfairly.md) |
| surge-at-relay-queues | Open | [slow-relay-makes-payments-queue](bugs/slow-relay-makes-payments-queue.md) is fixed, and [short-of-cores-recovers-late](bugs/short-of-cores-recovers-late.md) is what is left |
| full-lane-waits-instead-of-refusing | No longer shows | The second run below. Which change ended it was not traced |
| slow-disks-cause-refusals | Open | [slow-disks-make-payments-wait](bugs/slow-disks-make-payments-wait.md). [slower-relay-is-taken-for-a-queue](bugs/slower-relay-is-taken-for-a-queue.md) is fixed |
| raised-fee-fails-exact-payment | Fixed | [crumbs-and-raised-fees](bugs/crumbs-and-raised-fees.md) |
| invoice-crumb-cannot-be-paid | Fixed | [Its entry](bugs/invoice-crumb-cannot-be-paid.md) |
| short-lanes-wait-past-three-seconds | Open | `load/short-account-starves-a-lane` |
| room-check-lets-payments-fall-short | Limit | Room at a maker cannot be reserved without channels, and any sender may take it. The payment then ends with an exact account, or comes back |
| hub-outage-fails-or-splits-payments | Fixed | [long-outage-outlasts-its-hub](bugs/long-outage-outlasts-its-hub.md). In its first 1.5 s an outage looks like a takeover, so an `auto` payment may end in part. None did in the third run below |
| dead-hop-and-hub-shut-other-routes | Open | [dead-hop-in-hub-outage-blocks-funded-route](bugs/dead-hop-in-hub-outage-blocks-funded-route.md) |
| thin-capital-stays-busy | Open | [thin-capital-refuses-after-two-deaths](bugs/thin-capital-refuses-after-two-deaths.md) |
| fast-clock-ends-payment-early | Open | [Its entry](bugs/fast-clock-ends-payment-early.md). It is fixed short of a reboot |
| busy-primary-hands-over-needlessly | Limit | A process cannot see [who throttles it](starved-primaries.md). A move costs only time |
| guides-split-unnoticed | Not run | It applies beyond 33,000 nodes, eleven times the brief's network. Such a payment fails with nothing sent |
| some-spsp-servers-cannot-be-paid | Limit | [wallet-hiccup-pays-by-spsp](bugs/wallet-hiccup-pays-by-spsp.md). It looks like a wallet that has failed, which must not be paid by SPSP. Its address and secret can be paid |
| treasury-warns-late | Limit | The runway is an estimate, and the guide says from when. Bands and standing warnings outlast a restart: [restart-forgets-what-treasury-moved](bugs/restart-forgets-what-treasury-moved.md) |
| backup-leaves-stray-files | Limit | It takes room, and misleads nothing: [stray-name-stops-backup-and-restore](bugs/stray-name-stops-backup-and-restore.md). Another instance may be writing such a file |

## Leads

| Fault | Outcome | Entry, or reason |
|---|---|---|
| bad-snapshot-accepted | Fixed | [slow-commit-lets-older-snapshot-back](bugs/slow-commit-lets-older-snapshot-back.md) |
| mirror-put-back-under-two-seconds | Limit | [mirror-restored-with-its-memory](bugs/mirror-restored-with-its-memory.md). The mirror cannot tell that from a busy machine. Four mirrors are safe even then |
| write-off-judged-too-soon | Fixed | [write-off-blames-wrong-client](bugs/write-off-blames-wrong-client.md) |
| restored-atomic-repeat-waits-for-return | Fixed | [restored-sender-never-hears-of-return](bugs/restored-sender-never-hears-of-return.md) and [restored-sender-misses-plain-return](bugs/restored-sender-misses-plain-return.md) |
| refused-route-never-tried-again | Fixed | [good-route-is-never-tried-again](bugs/good-route-is-never-tried-again.md). The seed is matched by its kind |
| audit-failures-matched-by-kind | Not run | The records are gone. [flights-over-a-cap](bugs/flights-over-a-cap.md) and [crawling-nodes-fail-others-audit](bugs/crawling-nodes-fail-others-audit.md) provoked each kind again |
| world-misses-seven-old-bugs | Gap in the tests | It shows no fault of the product. Those bugs have tests of their own |
| models-leave-out-recovery | Gap in the tests | Likewise |
| posting-check-has-blind-spots | Fixed in part | [Both postings are now spoilt](eased-checks.md). A wrong charge is left to the checker and the audit |
| silent-source-drift-not-attributed | Limit | The brief allows drift within the bound. Who was charged in that run is still not known |
| two-standbys-claim-together | Limit | The epochs order them, so a commit of the loser is kept. See also [instances-that-boot-together-fence-each-other](bugs/instances-that-boot-together-fence-each-other.md) |
| clock-steps-hide-latest-books | Not run | It takes a snapshot of most voters, as in [loss-that-no-hub-heard](bugs/loss-that-no-hub-heard.md) |
| cold-reads-block-the-logic | Not run | It would cost only time |
| long-runs-never-made | Not run | They take more machines and hours than there are |
| containers-never-run | Not run | There is no container engine. The guide says so, and to run `up` at each boot |
| many-idle-lenders-wake | Open | It is part of [short-account-splits-unfairly](bugs/short-account-splits-unfairly.md) |

## From work that came after 7ee4699c

| Fault | Outcome | Entry, or reason |
|---|---|---|
| four-unnamed-fixes | Fixed | Commit 103faf8e has them, each with its entry |
| invoice-overpaid | Fixed | [old-payer-overpays-invoice](bugs/old-payer-overpays-invoice.md) |
| untraced-worlds | Open | [Its entry](bugs/untraced-worlds.md) |
| busy-payout | Fixed | [busy-node-fails-withdrawal](bugs/busy-node-fails-withdrawal.md) now has its test |
| upgrade-checker-stall | Fixed | [remounted-folder-stops-start](bugs/remounted-folder-stops-start.md) |

## Runs

One each, in the simulator at 93a30c97, with [the fourth release's commands](fourth-release.md#single-faults).

| Case | At 7ee4699c | Now |
|---|---|---|
| Ten times the capacity, seed 101 | About 1% of the capacity arrived, and refusals took 6.9 s | About a quarter, with almost nothing in two of the six seconds. 99.9% are answered in 4.4 s |
| Distance, seed 11 | The worst second's p99 was 10 s | All arrive, the last after 2.7 s |
| A hub is down, seed 102 | None in part | None in part, and all arrive between other hubs |
