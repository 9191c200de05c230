# Making the eased checks strict again

Before the second release several checks were eased so that a run would pass. Each commit that restores one says what the old form could hide.
Each restored check of the checker has a doctored record whose fault is a billionth or one packet, inside the window that used to be excused.

## Allowances that stay

| Where | Allowed | Why |
|---|---|---|
| A client's or wallet's balance | Short by just what the node lists as unpaid for a packet that it took, unless the sender heard the Fulfill. The answer must have come in the packet's last second or later, or its connection have broken within a second, or a fault have lain on that node or its mirrors in the packet's life | No node can know of a Fulfill that did not reach it in time |
| A sender's balance | All or nothing for each taken packet that had no answer | The balance is how such a sender learns the outcome |
| A shared invoice | Its payers are told of up to one rounding unit more than it has | A payer in another asset can aim no closer |
| A part of an invoice | Complete for less than its amount, if the invoice was paid when its payer heard | A node sends no more than is due |
| A refund | It may take several tries. The last comes after the faults, and they must add up exactly | The second release's guide said "whole". A sale may have come in pieces, so its refund may go so too |
| A review with no screening | One for a payout that came back, from the request that closed its account to the answer that opened it | [The guide](../docs/guides/screening.md#what-is-screened) says so |
| A standby's wait | After a mirror's restart, unless the primary showed it as caught up with no fault in force. For a third mirror, only if another is down or cut off. Over a write-off, only if a mirror was lost in the last 10 s | Such a mirror may lack commits |
| Witness, a repeat that only asks | A sender's own leaves the checks of cap and credit at once. A relay's stays until a second before its wait ends | The wire shows neither when a sender's wait began, nor a mirror's distance |
| Audit, the market's price | Not for a sender that trusts a maker which forges prices | Its twin is truly signed, and a trusted maker's word decides |
| An upgrade | Results of earlier orders without ids and advice, a returned payout with no lines, and no check of margins against income | The first release has none of those |
| Audit, `owed <= earned` | Over all of a payer's lanes, as much as its witness shows that replays paid it twice. A maker gets a tenth more for prices | Seeds 356, 1337, 2006, 6193, 9958 and 12375 show it, and only the replayer pays |
| Simulator, paying again | Not with a dead lane, `funding` under 1, after `never-fund`, or if every way passes a node that has pumped. After `false-routes` a refused sender states a minimum | The first two acts leave their node with holds that its books do not show, and the liar goes on announcing no fee |

## Checks that were wrong

- A refund may fall short, and is then tried again. The check took each try for a whole refund.
- On several machines, each saw only its own mirrors restart.
- The checker's staff released only what was screened, so a payout that came back to a closed account was held for ever.
- To cut an instance off cut its standby off from the hubs too, since both dial the journal's addresses. After a blackout that standby could not serve. It is still cut off from peers.
- The simulator took `forged-prices` for an act that signs nothing false, and `false-routes` and `pump-and-capture` for acts that end with their episode. Ten seeds of 19,200 failed by that, and are pinned.

## What the strict checks found

- A node that pays a shared invoice overpaid it when a very small rest was due. That is [fixed](bugs/racing-payer-overpays-invoice.md).
- An invoice that several nodes paid was `paid` a hair short. That is [fixed](bugs/shared-invoice-is-paid-a-hair-short.md).
- Seed 3981: [a priceless maker and a voter hide a route](bugs/priceless-maker-and-voter-hide-route.md).
- A cancelled payment to an outside receiver can end with R00, after an outage of over 30 s.
- With three mirrors, one lost for good, another that restarts and a standby that is cut off, commits stopped. That is [fixed](bugs/lost-mirror-restart-and-cut-standby-stop-commits.md).

Two runs of 240 s with a fault every 0.7 s missed the limits of 90 s, while nodes waited for a hub that was under faults nearly all the time.
The checker stalled for over half of both, on an overloaded machine, so they prove little. The limits are unchanged.

## Still eased, or not checked

- The audit values a maker's flows at the run's best prices. A sender that left no record puts all of its planned traffic in doubt.
- A node that failed over to another machine has no witness in a drill.
- `--doomed` spoils no disk, and gives a third mirror to the journals that lose one.
- The limits of the tests of a start's rewriting, of the archive's growth, of a payment's bundles and of lending are as the second release left them.
- Short runs seldom hold a returned payout or retry a refund. Those checks were also run on a workload that forces both.
- Of the seeds of `short-account.toml` that once missed its limits, only 918 is pinned, since each takes minutes.
- CI runs neither the checker's upgrade form, nor its quiet, doomed and several-machine forms. `cargo test` lists the last three as ignored.
