# Capital follows traffic

## The problem

A hold limit was both the risk that an operator accepts and the money that it locks. The lab hid that by sizing each limit from the true future
traffic. With limits that an operator could really set, on 3,000 nodes and 256 cores, commit 6e2f396 delivered 94.8% of `remittances.toml` with
a p99 of 32.5 s and 7,487 payments in part. It locked 107 seconds of the offered value, and 92 nodes never paid their customers out, because
their money lay in idle holds.

## What had been tried

Throwaway patches on that commit, and a model of the money alone, came first. Their figures are p99s of remittances.

| 3,000 simulated nodes, added in turn | | The model, at `hold_s = 4`: share of packets over 250 ms without | |
|---|---|---|---|
| Nothing | 24.9 s | Nothing taken out | 0.22% |
| Targets | 26.2 s, on a quarter of the money | Targets | 7.8% |
| `auto`, one piece at a time | 2,195 ms | Stripes | 2.7% |
| Search by amount | 655 ms | Counting announced caps and own bundles | 1.1% |
| Early top-up, no `cap_in`, no throttles | 479 ms | The early top-up | 0.9% |
| Rounds of 2.5 ms | 250 ms | Asking credit back | 0.6% |

Enforcing a capital through the code for short accounts gave a p99 of 32 s on 300 nodes, against 110 ms with targets. Hints, weights and memory
between payments gained nothing in the model. On real machines the patches gave 215 ms at 400,000 packets a second. They skipped hostile peers,
restarts, overload and `whole`, and dropped the rule that a node releases nothing for 15 s after a start.

## The promise

All peers together can take no more than the capital. `tests/models/capital.py` checks it in 76,227 states, and finds a trace that breaks it
for each of five shortcuts: orders that are not journalled, orders that leave before they are durable, a reconnection that forgets them,
counting a release when it is asked for, and letting a lane in debt lend its room. The last one *held* at first. The model's hold limit equalled
its capital, so the limit hid the fault. The model now has no hold limit.

The price is that an order which the hub refused counts for ever, since nothing says that the hub will not carry it out later.

## One division, used three times

`targets::divide` spends a sum on tiers: own customers' refused bundles, floors, traffic, spare. It gives the targets from the capital. Started
from what each lane really holds, it gives out only capital that is free, and keeps the floors reserved. Given the money in place of the capital,
it says whose credit to ask back. Every batch now looks at all of a method's lanes, so six agendas with their timers became one wake-up time.

A peer's captures count against its target, but for as much drift as its fulfilled traffic explains. Counting all loss would kill a lane
that drifted honestly, and forgiving all of it would top a thief up to its hold limit with no traffic at all.

## What each part gains

`remittances-small.toml` in the simulator, 12 to 14 s, one run each. Compare only rows with the same seed.

| Change | Seed | p99, ms | p99.9, ms | Locked, s |
|---|---|---|---|---|
| Every lane funded to its limit, `whole` | 501 | 217 | 532 | 41.6 |
| Targets and the early top-up, `whole` | 501 | 205 | 5,702 | 19.6 |
| The same with `auto` and the wider `cap_in` | 501 | 221 | 532 | 19.5 |
| With the search by amount | 502 | 141 | 377 | 19.9 |
| **And no spare capital for a lane's first 15 s** | 502 | **109** | **223** | 17.8 |
| The same, with no early top-up | 502 | 121 | 303 | 18.1 |
| The same, early top-ups 30 ms apart in place of 5 | 502 | 111 | 217 | 17.8 |
| The same, spare shared by outflow in place of weight | 502 | 117 | 246 | 18.0 |

So targets halve the money and gain no time by themselves, as the trials said. Early top-ups were a quarter of all batches and added only 5% to
their number, since they replace later ones. 5 ms is kept for a single lane, which turns over once for each top-up.

Counted on 3,000 real nodes at 400,000 packets a second, hubs sent 79,000 frames a second against 110,000 Prepares and Fulfills. Topping up at half
of the target, in place of a quarter, cut batches from 14,800 to 11,200 and top-ups from 22,400 to 16,200 in 8 simulated seconds, with a p99 of 81 ms
against 78. Letting lanes run down to a quarter before the early top-up saved nothing more, and a third more bundles were refused.

**Wrong guess: the rule of 15 s costs little.** One drill of 300 nodes had said so. On 3,000 nodes the p99 was 450 ms for exactly the seconds
until the nodes were 15 s old, and 215 ms after. The capital had been spread evenly at the start, and could not be had back. Dropping the rule
would make drift after a crash. Not handing out what cannot be asked back costs nothing, and cut releases in the simulator from 1,622 to 172.

**The rule outlived that reason.** Since [flights](flights.md), a start rebuilds what is in flight with the credit that it holds, so an early release makes no drift.
[A patch](capital-release-at-once.patch) deletes the rule, and 43 lines. Its audits were clean, but it failed the test of fair splits. This is that test's scenario on seeds 1 to 20:

| A shortage of 12 s | Jain's index, mean | Least | Seeds under 0.95 | Delivered |
|---|---|---|---|---|
| From second 2, with the rule | 0.995 | 0.937 | 1 | 96.1% |
| From second 2, without it | 0.983 | 0.866 | 3 | 95.7% |
| From second 17, with it | 0.979 | 0.938 | 2, and one at 0.950 | 98.0% |

So the rule stays, and a payout that needs a peer's credit still waits up to 15 s after that peer's restart. The last row shows that the test, which ends within those 15 s, flatters the split.
The rule can go once a split is as fair with releases as without.

**A wrong default.** With limits set without foresight, `thin-capital-small.toml` on seed 501 fell to 92% after 5 s and never recovered. It was
not capital. The default for dust was a thousandth of any asset, which for a dear one is tens of dollars, so a busy receiver spent its allowance
for dust and refused for good. The lab had set `dust` itself until then. The default now also yields to the lane's own hold limit.

## Delivered against capital

![Share delivered and p99 against locked capital](capital.png)

`remittances-small.toml` on seed 511 for 10 s, with floors of 200 USD and `hold_s` from 0.1 to 4. The new curve also has `auto`, the search by
amount and the new overload control, but no stripes. All is delivered on 4.8 seconds of locked value, where the old code, on 33, left 0.06%.
Little's law asks for only about 0.15 s: 2.5 hops, each busy for some 60 ms. The gap is lumpiness. One payment is up to 5,000 USD, a quiet node's
whole capital is a few times that, and the operator's estimate is wrong by up to two times. Under 3 s the network is overloaded, and it then
failed slowly, with 0.5% of payments in part.

## Short accounts

The plan was that one computation would replace loans, reserves and idle reclaim. It replaced loans and idle reclaim. Reserves stayed.
`short-account.toml` in the simulator; the targets are a Jain index of 0.95 and 3,000 ms.

| Version | Seed 918 | Seed 919 | Seed 2047 |
|---|---|---|---|
| Payouts and own customers first, and floors yield to them | 0.821, 11,680 ms | 0.986, 2,614 ms | 0.933, 12,465 ms |
| **Holds give up only what the next 5 s of income will not bring** | 0.961, 2,623 ms | 0.993, 2,604 ms | 0.985, 2,638 ms |
| The same without reserves | 0.923, 2,741 ms | 0.950, 5,083 ms | 0.982, 2,176 ms |

**Wrong guess: payouts can simply come first.** When demand stays above income, there is always a payout or a customer waiting, so every hold was
drained to zero and nothing was gained for good. Floors should yield when that *ends* the shortage. With no income, all of a hold still goes to a
payout. The estimate of income first decayed exponentially, and so never reached zero: the last cent of a payout was never asked for. It is now a
sliding window.

A lender now keeps one large packet, where with loans it kept four, or eight while it was refusing bundles itself.

Reserves stay because no division of money can help a lane that is alone in its account and was emptied by one burst.

## Closing a lane

A closed lane used to release once, so that a peer which kept funding it could not cause a loop. That stranded a top-up which crossed the
closing. Peers now fund only lanes that both ends have open, so a closed lane releases whenever it has unused credit. A removed peer cannot keep a
link, so each of its connections is used to ask for the hold, and then closed.

## The default `cap_in`

It was the lane's own cap, so a lane was as narrow as its smaller end. What comes in is prepaid, and rule 3 already holds it to the peer's
hold, so it is no part of what a peer can cost. It is now the sum of the node's caps in the method: no more than the node could send on.
