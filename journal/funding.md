# Funding

## Splitting a short account

The problem: 200 lanes want top-ups and the account has a third of what they use. The split must leave no link
stalled, must not starve core peers, and must give a greedy peer nothing.

`cargo run --release -p tallow-engine --example allocators` runs five policies on one seeded model: Zipf traffic
worth 20,000 a second, packets of 0.05 to 20, holds of 200 plus 4 s of traffic, a round every 200 ms, 300 s in all.
Core is the 10 busiest lanes and small is the 99 quietest. One small peer offers 100 times its usual 34 a second.
A lane is dry while it cannot carry a packet of 6.6, twice the mean. Jain's index is against max-min shares weighted
by hold limit.

With 0.33 of the money that the lanes could use:

| policy | Jain | core: served | core: longest dry | small: served | small: longest dry | flooder, /s | all, /s |
|---|---|---|---|---|---|---|---|
| FirstCome | 0.995 | 26.8% | 15200 ms | 60.5% | 14200 ms | 18 | 6619 |
| EqualSplit | 0.918 | 4.4% | 0 ms | 100.0% | 0 ms | 44 | 6600 |
| ProportionalToRequest | 0.999 | 23.5% | 0 ms | 66.4% | 1400 ms | 19 | 6600 |
| MaxMinWithoutOverdue | 0.994 | 23.7% | 200 ms | 65.9% | 1400 ms | 36 | 6599 |
| MaxMin | 0.994 | 23.7% | 200 ms | 65.9% | 1200 ms | 36 | 6599 |

With 0.1 of the money that the lanes could use:

| policy | Jain | core: served | core: longest dry | small: served | small: longest dry | flooder, /s | all, /s |
|---|---|---|---|---|---|---|---|
| FirstCome | 0.005 | 20.1% | 295800 ms | 0.0% | 292600 ms | 0 | 2000 |
| EqualSplit | 0.889 | 1.0% | 295800 ms | 42.7% | 10600 ms | 10 | 2000 |
| ProportionalToRequest | 1.000 | 7.0% | 32800 ms | 20.7% | 50800 ms | 6 | 2000 |
| MaxMinWithoutOverdue | 0.999 | 7.1% | 800 ms | 20.6% | 4600 ms | 7 | 2000 |
| MaxMin | 0.999 | 7.0% | 800 ms | 20.8% | 1200 ms | 7 | 2000 |

- Every policy delivers the same value, because money is what binds. They differ in who waits.
- First-come looks fair over five minutes and stalls lanes for 15 s. Jain's index alone would not show it. With a tenth
  of the money it collapses onto one lane.
- Proportional-to-request does as well as max-min at a third, since the hold limit caps a request. At a tenth its
  grants are crumbs, and lanes stay dry for 30 to 50 s.
- Equal split leaves the core 4% of its demand.
- Under max-min the flooder gets its weighted share, 36 a second: twice what first-come gives it, and about what it
  would have used honestly. Max-min does not punish a flood. It only stops paying for it.

**Wrong guess: weight as the square root of traffic.** It was meant to stop core peers from crowding out small
ones. But fulfilled traffic follows the grants, so the weights flattened: the core got 7.0% of its demand and small
peers 99.9%, close to equal split. Weight is now linear, with the hold limit as a prior. The root is in the commit
"Compare the allocator with three simpler ones".

**Overdue lanes first** took four tries.

1. Lanes without a largest packet's credit for 1.6 s went first, ordered by deficit. In the model at a tenth, the longest
   such wait stayed at 5,000 ms and the core fell to 3.3%. Ordering by time waited gave 2,400 ms and 4.4%.
2. On `short-account.toml` that still left waits of 3.9 to 10.6 s (seeds 1 to 4). The node has 30 accounts, and the thinnest
   got 83 dollars in 35 s, which no allocator can turn into a grant of 40 every 3 s. So an overdue lane now gets an
   ordinary packet's worth.
3. A lane's own mean packet was too noisy a guide (6.9 and 8.8 s on two seeds). The mean is now the account's, with a floor.
4. Two seeds still showed 4.6 and 6.0 s. An idle lane that had released everything was never overdue. That was a bug.

Letting lanes join the queue before a quarter of the hold is used, while short, made no clear difference and was dropped.

## What the report measures, and how that changed

The scenario format leaves "usable credit" and "max-min share" to the implementation. Both were first defined one
way and were redefined after a miss, so the report carries both forms of each.

- `longest_starved_ms` is against the scenario's mean packet. The first form, against its largest, is
  `longest_without_largest_packet_ms`. Small grants to overdue lanes made that one worse: 4 to 11 s before, 8 to 28 s after.
- `jain_index` splits each grant among the lanes that wanted money when it was made. The first form,
  `jain_index_in_hindsight`, also gives a lane a share of money granted before it wanted any. It is 0.938 on seed 12 and
  0.868 on seed 13, where `jain_index` is 0.970 and 0.992. Both count grants net of releases, and use the node's own weights.

`tallow sim short-account.toml --seed N` and `tallow drill short-account.toml --seed N`, at the commit "Judge each grant
against the lanes that wanted money when it was made". Seeds 21 to 23 were not used in tuning. The drills shared 32 cores
with other work, at load averages of 60 to 130.

| run | seed | fulfilled | Jain | in hindsight | starved, ms | without a largest packet, ms |
|---|---|---|---|---|---|---|
| sim | 1 | 100.000% | 0.994 | 0.988 | 1212 | 10471 |
| sim | 21 | 100.000% | 0.979 | 0.955 | 1211 | 26078 |
| sim | 22 | 100.000% | 0.987 | 0.982 | 1214 | 9325 |
| sim | 23 | 99.998% | 0.988 | 0.969 | 1213 | 14713 |
| drill | 1 | 99.784% | 0.995 | 0.986 | 1416 | 10683 |
| drill | 21 | 82.186% | 0.996 | 0.972 | 2281 | 12444 |
| drill | 22 | 100.000% | 0.992 | 0.974 | 1254 | 7432 |
| drill | 23 | 99.935% | 0.991 | 0.974 | 1239 | 10697 |

The drill on seed 21 missed its 90%. All but four of its lost packets were refused as busy, at nearly every sender, which
points at the shared machine. A second drill missed nothing (99.969%, Jain 0.997, in hindsight 0.895, starved 1,287 ms).

Fairness is coarse when a lane's whole share is less than one grant. On 16 nodes with holds of 100 and a shortage of 12 s,
Jain's index is 0.79: the smallest lanes get two or three times their share, to keep them alive. The test on that network
first demanded 0.95, and now checks only that no lane stalls.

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
