# Making the eased checks strict again

Before the second release several checks were eased so that a run would pass. Each commit that restores one says what the old form could hide.
Each restored check of the checker has a doctored record whose fault is a billionth or one packet, inside the window that used to be excused.

## Allowances that stay

| Where | Allowed | Why |
|---|---|---|
| A client's or wallet's balance | Short by just what the node lists as unpaid for a packet that it took, unless the sender heard the Fulfill | No node can know of a Fulfill that did not reach it in time |
| A sender's balance | All or nothing for each taken packet that had no answer | The balance is how such a sender learns the outcome |
| A shared invoice | One rounding unit over or short | A payer in another asset can aim no closer |
| An upgrade | Results of earlier orders without ids and advice, a returned payout with no lines, and no check of margins against income | The first release has none of those |
| Audit, `owed <= earned` | As much as that payer has earned twice, in a run with `replay`. A maker gets a tenth more for prices | Seeds 356, 1337 and 2006 show it, and only the replayer pays |
| Simulator, paying again | Not with a dead lane, `funding` under 1, or after `never-fund` | That act leaves its own node believing that it has funded |

## Checks that were wrong

- An invoice may be `paid` with a rest that no packet can carry. This failed about one short run in ten.
- A refund may fall short, and is then tried again. The check took each try for a whole refund.
- On several machines, each saw only its own mirrors restart.
- The checker's staff released only what was screened, so a payout that came back to a closed account was held for ever.

## What the strict checks found

- A node that pays a shared invoice overpaid it when a very small rest was due. That is [fixed](bugs/racing-payer-overpays-invoice.md).
- A cancelled payment to an outside receiver can end with R00, after an outage of over 30 s.
- With three mirrors, one lost for good, another that restarts and a standby that is cut off, commits stop. So `--doomed` fails in some runs.

Two runs of 240 s with a fault every 0.7 s missed the limits of 90 s, while nodes waited for a hub that was under faults nearly all the time.
The checker stalled for over half of both, on an overloaded machine, so they prove little. The limits are unchanged.

## Still eased, or not checked

- The audit values a maker's flows at the run's best prices. A sender that left no record puts all of its planned traffic in doubt.
- A node that failed over to another machine has no witness in a drill.
- `--doomed` spoils no disk, and gives a third mirror to the journals that lose one.
- The limits of the tests of a start's rewriting, of the archive's growth, of a payment's bundles and of lending are as the second release left them.
- Two broken rules are still caught by more seeds or another network, and not by a directed scenario.
- The seeds of `short-account.toml` that once missed a wait of 3 s are not pinned.
