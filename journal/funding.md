# Funding

## Splitting a short account

The problem: 200 lanes want top-ups and the account has a third of what they use. The split must leave no link
stalled, must not starve core peers, and must give a greedy peer nothing.

`cargo run --release -p tallow-engine --example allocators` runs five policies on one seeded model: Zipf traffic
worth 20,000 a second, packets of 0.05 to 20, holds of 200 plus 4 s of traffic, a round every 200 ms, 300 s in all.
Core is the 10 busiest lanes and small is the 99 quietest. One small peer offers 100 times its usual 34 a second.
A lane is dry while it cannot carry the largest packet. Jain's index is against max-min shares weighted by hold limit.

With 0.33 of the money that the lanes could use:

| policy | Jain | core: served | core: longest dry | small: served | small: longest dry | flooder, /s | all, /s |
|---|---|---|---|---|---|---|---|
| FirstCome | 0.995 | 26.8% | 15200 ms | 60.5% | 15000 ms | 18 | 6619 |
| EqualSplit | 0.918 | 4.4% | 295600 ms | 100.0% | 0 ms | 44 | 6600 |
| ProportionalToRequest | 0.999 | 23.5% | 10600 ms | 66.4% | 36600 ms | 19 | 6600 |
| MaxMinWithoutOverdue | 0.994 | 23.7% | 200 ms | 65.9% | 1600 ms | 36 | 6599 |
| MaxMin | 0.994 | 23.7% | 200 ms | 65.9% | 1600 ms | 36 | 6599 |

With 0.1 of the money that the lanes could use:

| policy | Jain | core: served | core: longest dry | small: served | small: longest dry | flooder, /s | all, /s |
|---|---|---|---|---|---|---|---|
| FirstCome | 0.005 | 20.1% | 295800 ms | 0.0% | 293800 ms | 0 | 2000 |
| EqualSplit | 0.889 | 1.0% | 295800 ms | 42.7% | 285600 ms | 10 | 2000 |
| ProportionalToRequest | 1.000 | 7.0% | 295400 ms | 20.7% | 292600 ms | 6 | 2000 |
| MaxMinWithoutOverdue | 0.999 | 7.1% | 800 ms | 20.6% | 4800 ms | 7 | 2000 |
| MaxMin | 0.932 | 4.4% | 1600 ms | 33.2% | 2400 ms | 8 | 2000 |

- Every policy delivers the same value, because money is what binds. They differ in who waits.
- First-come and proportional-to-request look fair over five minutes and stall lanes for 10 s or more. Jain's index
  alone would not have told them from max-min. With a tenth of the money first-come collapses onto one lane.
- Equal split leaves the core 4% of its demand, in crumbs that never add up to a large packet.
- Under max-min the flooder gets its weighted share, 36 a second. That is twice what first-come gives it, and
  about what it would have used honestly. Max-min does not punish a flood. It only stops paying for it.

**Wrong guess: weight as the square root of traffic.** It was meant to stop core peers from crowding out small
ones. But fulfilled traffic follows the grants, so the weights flattened: the core got 7.0% of its demand and small
peers 99.9%, close to equal split. Weight is now linear, with the hold limit as a prior. The root is in the commit
"Compare the allocator with three simpler ones".

**Overdue lanes first.** The first form put every lane that had been dry for 1.6 s ahead of the others, ordered by
deficit. With a tenth of the money it did harm only: the longest wait stayed at 5,000 ms and the core fell to 3.3%.
Ordering by time waited halves the longest wait, at the cost shown in the last two rows. It changes nothing in a mild
shortage, and it is kept because a stalled link is the worse failure.

## Telling that the books are old

Comparing the hub's hold counters with the books is the obvious test, and it is fragile. `captured` on an outgoing
hold and `funded` on an incoming one belong to the peer, so they cannot be used. `funded` on an outgoing hold
depends on a limit that may have been lowered since, and payouts show in no hold at all. So each batch carries a
number that the node journals first. It costs one small record for each batch, and one sync if nothing else was
about to commit.

## A payout whose answer was lost

A payout waits for its share of the balance before it is sent. If the hub paid it and the answer was lost, the
balance has already fallen, and the payout could wait for ever for money that it no longer needs. So after each
reconnection the oldest payouts are sent whatever the balance, and the hub's memory of keys sorts them out.

## Closing a lane releases once

A peer that keeps its side of a closed lane open funds its hold again after every release, since a release makes
room under rule 1. Releasing whenever a closed lane has unused credit would loop at five batches a second. A node
releases once on closing, once after each start, and when asked.

## Only the operator opens accounts

If a transfer or a hold could open an account, anyone with one unit could make the hub remember a million keys. The
price is that a payout to a new key is returned until the operator has opened it.
