# Funding

## Splitting a short account

The problem: 200 lanes want top-ups and the account has a third of what they use. The split must leave no link
stalled, must not starve core peers, and must give a greedy peer nothing.

At 7ee4699c, `cargo run --release -p tallow-engine --example allocators` runs five policies on one seeded model: Zipf traffic
worth 20,000 a second, packets of 0.05 to 20, holds of 200 plus 4 s of traffic, a round every 200 ms, 300 s in all.
Core is the 10 busiest lanes and small is the 99 quietest. One small peer offers 100 times its usual 34 a second.
A lane is starved while it cannot carry a packet of 20. Jain's index is against max-min shares weighted by hold limit. The model has no reserves.

With 0.33 of the money that the lanes could use:

| policy | Jain | core: served | core: longest starved | small: served | small: longest starved | flooder, /s | all, /s |
|---|---|---|---|---|---|---|---|
| FirstCome | 0.995 | 26.8% | 15200 ms | 60.5% | 15000 ms | 18 | 6619 |
| EqualSplit | 0.918 | 4.4% | 295600 ms | 100.0% | 0 ms | 44 | 6600 |
| ProportionalToRequest | 0.999 | 23.5% | 10600 ms | 66.4% | 36600 ms | 19 | 6600 |
| MaxMinWithoutOverdue | 0.994 | 23.7% | 200 ms | 66.0% | 1600 ms | 36 | 6599 |
| MaxMin | 0.994 | 23.7% | 200 ms | 66.0% | 1200 ms | 36 | 6599 |

With 0.1 of the money that the lanes could use:

| policy | Jain | core: served | core: longest starved | small: served | small: longest starved | flooder, /s | all, /s |
|---|---|---|---|---|---|---|---|
| FirstCome | 0.005 | 20.1% | 295800 ms | 0.0% | 293800 ms | 0 | 2000 |
| EqualSplit | 0.889 | 1.0% | 295800 ms | 42.7% | 285600 ms | 10 | 2000 |
| ProportionalToRequest | 1.000 | 7.0% | 295400 ms | 20.7% | 292600 ms | 6 | 2000 |
| MaxMinWithoutOverdue | 0.999 | 7.0% | 800 ms | 20.8% | 4600 ms | 7 | 2000 |
| MaxMin | 0.985 | 5.3% | 1600 ms | 24.5% | 6800 ms | 13 | 2001 |

- Every policy delivers the same value, because money is what binds. They differ in who waits.
- First-come looks fair over five minutes and stalls lanes for 15 s. Jain's index alone would not show it. With a tenth
  of the money it collapses onto one lane.
- Proportional-to-request serves as much as max-min, since the hold limit caps a request. But its grants are crumbs, which small
  packets use up before a large one fits.
- At a tenth, plain turns beat the overdue rule on this figure (4.6 s against 6.8 s). Keeping a lane alive with small grants
  spends the share that would have bought it a large one.
- Equal split leaves the core 4% of its demand.
- Under max-min the flooder gets its weighted share, 36 a second: twice what first-come gives it, and about what it
  would have used honestly. Max-min does not punish a flood. It only stops paying for it.

**Wrong guess: weight as the square root of traffic.** It was meant to stop core peers from crowding out small
ones. But fulfilled traffic follows the grants, so the weights flattened: the core got 7.0% of its demand and small
peers 99.9%, close to equal split. Weight is now linear, with the hold limit as a prior. The root is in the commit
"Compare the allocator with three simpler ones".

**Overdue lanes first** took four tries, and then a fifth that the next section describes.

1. Lanes without a largest packet's credit for 1.6 s went first, ordered by deficit. In the model at a tenth, the longest
   such wait stayed at 5,000 ms and the core fell to 3.3%. Ordering by time waited gave 2,400 ms and 4.4%.
2. In the short-account scenario that still left waits of 3.9 to 10.6 s (seeds 1 to 4). The node has 30 accounts, and the thinnest
   got 83 dollars in 35 s, which no allocator can turn into a grant of 40 every 3 s. So an overdue lane now gets an
   ordinary packet's worth.
3. A lane's own mean packet was too noisy a guide (6.9 and 8.8 s on two seeds). The mean is now the account's, with a floor.
4. Two seeds still showed 4.6 and 6.0 s. An idle lane that had released everything was never overdue. That was a bug.

Letting lanes join the queue before a quarter of the hold is used, while short, made no clear difference and was dropped.

## Three checks were loosened after misses

The scenario format leaves "usable credit" and "max-min share" to the implementation. After misses, both were redefined and
one test lost an assertion. Each change was then reviewed from traces of every lane, and two of the three were undone.
Figures are from `tallow sim`, on the short-account scenario unless they say otherwise.

### The wait: the first form was right

`longest_starved_ms` was first against the scenario's largest packet, and gave 4 to 11 s where the limit is 3. It was moved to
the mean packet, and the allocator was tuned to that: 1.2 s, while the first form rose to between 7 and 28 s. The reason given
was that thin accounts cannot pay for more. That holds for some seeds, but it did not explain the worst waits. On seed 13 a
lane waited 16.3 s while its account granted 1,254 USD, 7 of them to that lane. The allocator had two faults.

- An overdue lane got an ordinary packet's worth, which ended the looser wait and not the strict one.
- Any other grant was at least the lane's `largest_packet`, 40 USD or more, though a lane with 19 lacks only 1.

The strict form is back. A grant is now what the lane lacks for the largest packet in use (`funding/need.rs`).

### Jain's index: the first form was wrong

The first form split all of a shortage's grants at once, in hindsight. So it gave a lane a share of money that was granted before
the lane wanted any. The second splits each grant among the lanes that want money then. The test of the first form is to score
the exact, fluid max-min split by it: 0.922 on seed 13, where the allocator had 0.904. A figure that fails the ideal cannot
judge an allocator, so it is gone. The second form does fail bad allocators, and no less readily:

| Allocator, seed 1 | `jain_index` | In hindsight | 16 nodes: `jain_index` | In hindsight |
|---|---|---|---|---|
| Fixed order, each lane filled in turn | 0.631 | 0.636 | 0.186 | 0.190 |
| Equal weights | 0.822 | 0.909 | 0.623 | 0.721 |
| Max-min, before the fix | 0.989 | 0.977 | 0.804 | 0.893 |

The bad allocators were temporary patches. The tests in `lab/src/shortage/split.rs` keep the point. The index has limits: it takes the
node's own weights, so it cannot fault them; an account with one wanting lane always scores 1; and a lane that is being repaid
what it released can score 0, which errs on the strict side.

### The 16-node test: it was right

It demanded an index of 0.95, got 0.79, and was cut down to a check for stalls. The index was low because keeping small lanes alive
after 1 s gave them two or three times their share, and because other grants were coarse. The test is back with its network,
seed and limits: 0.95, and 3 s without a mean packet's credit. That second figure now exists for tests only.

It cannot also demand 3 s for the largest packet. A small lane's share there is about 3 USD a second, and that would take 6.7.
Over seeds 1 to 6:

| Overdue lanes get | Jain | Starved, s |
|---|---|---|
| An ordinary packet's worth after 1 s (before) | 0.58 to 0.83 | 8.3 to 10.0 |
| A large one's after 2.4 s, whatever their share | 0.79 to 0.89 | 2.6 to 2.9 |
| A large one's after 1 s if their share nearly covers it, else an ordinary one's after 2.4 s (kept) | 0.96 to 0.99 | 6.2 to 9.0 |

The margin is thin, and 2.4 s was chosen on these seeds: with 2.2 s, three of the six were just under 0.95. With other changes to the engine
merged (17592eb) the six give 0.962, 0.937, 0.975, 0.970, 0.888 and 0.947. So the test passes on its seed, but on this network the
allocator meets 0.95 only about half the time. Flatter weights might pass both figures, but
only by moving the shares that the index is judged against, so they were not tried. A second test demands both figures with
0.9 of the money, where the old allocator gives 0.932 and 3.3 s. It was first written with four times the traffic, on the
wrong guess that small lanes' shares would grow with it, and gave 8.7 s. With 0.75 of the money it gave 2,981 ms, too near the limit.

The traces also showed a bug. A peer that was asked to release in its first 15 s did so afterwards, though the lane was in use by then.
Such a request is now dropped.

### Results before reserves

At 17592eb. Seeds 1, 12, 13 and 21 were used in tuning. Seeds 31 to 33 were not. Every run delivers all its packets, with a clean audit.

| Seed | Jain | Starved, ms | |
|---|---|---|---|
| 1 | 0.999 | 1,707 | |
| 12 | 0.991 | 2,421 | |
| 13 | 0.998 | 1,461 | |
| 21 | 0.988 | 8,628 | Missed |
| 31 | 0.998 | 29,760 | Missed |
| 32 | 0.999 | 1,662 | |
| 33 | 0.991 | 1,864 | |

`tallow drill` on seed 1, at a load average of 40 to 80 on 32 cores, gives 1.000 and 1,687 ms.

Each miss is one lane in a thin account. On seed 31 the account has 0.9 USD a second for two lanes, so an empty lane needs 22 s of all of it.
On seed 21 it has 4.8 for one lane, which needs 4.2 s. The rest of that wait is the allocator's: it has seen few packets in that method,
and saves up for one near the lane's limit of 52.

## Reserves: the money was gone before the allocator saw it

The two misses above were put down to thin accounts. A trace of every lane showed more. On seed 31 the lane spent 231 of its 298 USD
in one second, and 53 more three seconds later. In the next 29 s it carried 18. It had money enough for the shortage, at the wrong time.

| Option | Why not |
|---|---|
| Favour the starved lane more | The whole account had 0.9 USD a second |
| Take credit back from other lanes | On seed 21 there is no other lane, and peers release nothing in their first 15 s |
| Save income at the hub | The first burst came 3 s into the shortage |
| A floor that is never spent | It would pass the measure and carry nothing |

So the last of a lane's credit is rationed (`funding/reserve.rs`). The measure counted that credit as usable and gave 0.2 to 1.8 s, which
flattered the change. It now subtracts the reserve, which only makes it stricter, and gives 2.6 s: the 2.4 s to a draw, and a batch.

These steps were tried on the 16-node network, with a third of the money. "Starved" is the mean over seeds, by the stricter measure.

| Step | Seeds | Worst Jain | Starved, s |
|---|---|---|---|
| Before | 1 to 60 | 0.192 | 7.1 |
| Reserves | 1 to 12 | 0.792 | 4.7 |
| A lane with ample credit gets its share, and not a packet's worth | 1 to 30 | 0.935 | 4.3 |
| A turn comes when half of it is earned | 1 to 30 | 0.974 | 4.4 |
| Small grants are saved in the reserve | 1 to 60 | 0.975 | 2.8 |
| Only thinly funded lanes keep one, and leads are kept in money | 1 to 60 | 0.960 | 3.3 |

**Wrong guess: a reserve on every lane is harmless.** It had the best figures above. But with 0.9 of the money it raised p99 from 0.57 s
to 5.4 s (geometric mean of seeds 1 to 20), because well funded lanes lost half their cushion. With reserves only on lanes whose share
is thin it is 0.70 s. A reserve of a third of the hold gave a worst index of 0.925.

Running more seeds found four more faults, each of which is now a test.

- On 16-node seed 51 payouts took all of an account's money for 12 s. Their weight is 1 while no lane waits, and a deficit was kept for
  each unit of weight, so a fraction of a cent grew with the weight.
- On seed 2 a large packet was judged to be 19.94 USD, where they go up to 20, and a lane waited 3.2 s.
- On seed 121 one burst emptied a lane in spite of its reserve, and it waited 5.3 s. The node's own customers were exempt. They now look for
  another route first, and the wait is gone.
- On seed 305 an idle lane released 247 USD, a busy one was given all of it, and the idle one waited 3.6 s.

The last two were among 34 seeds that had not been tuned on. After their fixes, seeds 501 to 520 all pass. On 104, 109 and 125 the old allocator
starved a lane for 9.0 to 11.7 s, so it missed more often than was thought. A few seeds leave a payment or so undelivered: on the six that were
compared, the old allocator left the same share.

| 16 nodes, seeds 101 to 140 | Worst Jain | Mean | Longest without a mean packet, s | p99, geometric mean, s |
|---|---|---|---|---|
| A third of the money, before | 0.357 | 0.928 | 3.9 | 8.4 |
| After | 0.977 | 0.994 | 2.6 | 10.1 |
| 0.9 of the money, before | 0.274 | 0.939 | 2.6 | 0.62 |
| After | 0.944 | 0.997 | 2.6 | 0.73 |

So fairness costs about a fifth more at p99 on a network with few other routes. On the 300-node scenario p99 is 52 to 55 ms on seeds 1, 21
and 31, and was 52 to 56.

## Loans: the money was in the next hold

Seed 812 starved a lane for 6.1 s. Of seeds 901 to 928, two more missed: 918 with 8.4 s and 919 with 5.7 s. In each trace a lane's reserve
was gone, its account had next to no income, and other holds of that account had 200 to 330 USD. There were two faults.

- Credit came back only from idle lanes, all of it at once, and they were asked once in 10 s. On 812 the wait ended with the next asking.
- A reserve was set once. On 919 a lane's credit grew back to 67 USD with none of it kept, and one burst took it all.

Asking a lane in use for everything would strip it to feed the busiest, and that is how the lane on 812 became so poor. So a request to
release now names an amount, and one packet's worth is moved (`funding/loans.rs`). A loan puts a light lane ahead of its share, so the
question was who may lend. On the 16-node network with a third of the money, seeds 1 to 40:

| A lender keeps, in large packets | Mean Jain | Seeds under 0.95 | Starved over 3 s | Seed 919, s |
|---|---|---|---|---|
| No loans | 0.991 | 0 | 20 | 5.7 |
| 4, and every loan is a whole large packet | 0.980 | 6 | 14 | 2.6 |
| 3, and a pressed lane lends nothing | 0.986 | 4 | 14 | not run |
| 4, and a pressed lane lends nothing | 0.993 | 0 | 16 | 4.7 |
| **4, or 8 if pressed, and reserves are made up** | 0.992 | 0 | 12 | 2.6 |

The second and third rows failed the 16-node test on seed 5, so these limits are tuned on that network and on the three misses. Seeds
2001 to 2048 were run only afterwards. Of those, 47 passed. Seed 2047 missed with 3.4 s, and of three more,
seed 3002 with 18.1 s. Both were faults of the reserve.

- On 2047 a reserve of 0.30 USD swallowed the grant that was to end a lane's wait, and the node's own customers spent it there. That
  grant is now open at once. Opening savings whenever they reached a packet gave an index of 0.941 on 16-node seed 12, so it is only
  for a lane that had under half of one.
- On 3002 a lone lane with 0.5 USD a second let out 80 of its 111 in reserve for two large bundles. The last two packets are now kept
  from those.

With both, seeds 4001 to 4015 pass, and so does 3002. Seed 2047 passed with the wider rule and still missed, at 3.5 s, with the one that was
kept. It passes once other changes to the engine are merged, so that miss was not traced and its cause may remain. On the 16-node network the
mean index is now 0.991, with seed 39 at 0.914. With the 30 s shortage it is 0.983, and four seeds are under 0.95.

Loans have a price where money stays very short. With the 16-node shortage stretched to 30 s, the mean index falls from 0.989 to 0.979,
and five seeds of 40 are under 0.95 against two.

Nor can they make money. With eight nodes short at once, each of six seeds missed before, with 9 to 23 s, and every trial with an earlier
form of loans still missed. Many of those lanes are alone in their account, or beside others as poor. The final form was not run there.

Later changes to loans are in [fair shares](fair-shares.md#a-short-accounts-split-held-only-by-chance).

## A hub that stays away

A drill of 30 nodes and 4 hubs at 1,000 packets a second, with one hub killed after 5 s. After 600 s the median node had 5.6 MiB of its own,
against 5.1 with no outage. In a 300 s run, near its end, lanes at that hub were empty and each of the 322 others had at least 75% of its hold
limit. The audits were clean. Only 47% to 53% of packets were delivered, and p99 was 32 s: a lane refuses at once, but a payment keeps trying
until its time is up. Funding needed no change.

## Drift after an outage follows latency

One drill of the small hub-outage scenario on an overloaded machine left 13,110 USD of drift on 382 lanes, where the simulator left 684.
Its nodes are down for 5 s and bundles live 4.5 to 6 s, so few can be resumed. Those that the next hop had already fulfilled become drift.
That is a share of what was in flight, and what is in flight grows with latency. These runs stop 12 to 25 s after the kills.

| Run | p50, ms | In flight at the kills, USD | Drift, USD | Share | Lanes | Worst loss over its bound |
|---|---|---|---|---|---|---|
| `sim` | 15 | 810 | 331 | 41% | 30 | 0.03 |
| `sim` with `wan_ms = [150, 300]` | 315 | 35,952 | 13,976 | 39% | 324 | 0.12 |
| `drill`, load average under 40 on 32 cores | 28 | not measured | 1,442 | | 43 | 0.04 |
| `drill`, load average up to 198, 62% delivered | 1,229 | not measured | 37,378 | | 711 | 0.17 |

Delay alone reproduces the figure. In the first three runs every drifted lane had a killed node at one end. That was not checked in the
fourth, so late Fulfills may add to it there. The quiet drill was back to its usual p99 3 s after the restarts. Nothing was changed:
longer expiries would save more, but a swap that is held is a free option.

## The drift of the lost-disks drill

It drifted 494 USD on a busy machine, though no node in it is dead for more than 1 s. Throwaway probes logged each re-sent bundle,
its refusals and each drifted lane. Apart from cents, the payer of every drifted lane was one of the three makers that are killed while a mirror is down.

1. A start needs both mirrors, so those three are ready 3.1 to 3.7 s after the kill, and not 1 s.
2. Their peers send the unanswered bundles again, with about 1 s left. Those wait for a price, since the last one has expired.
3. The drill's feed posts once a second, so the price can come as late as 4 s after the kill. By then the answer is R02, though the
   next hop has counted the bundle.

So all that those makers had in flight, and that the next hop had fulfilled, becomes drift. It is a handful of bundles: one of 300.59 USD
made most of two runs. Longer rounds or a busier machine only keep each in flight for longer, so that the kill catches it.

| Drift, USD | p50, ms | Mirror down 4 s, as written | Down 2 s | 4 s, after the fix below |
|---|---|---|---|---|
| `sim`, seeds 1 to 3 | 14 | 0, 1.13, 64.16 | 0, 0, 0.01 | 0, 0, 16.82 |
| `sim` with `wan_ms = [20, 40]` | 46 to 52 | 51.52, 37.93, 115.06 | 0.02, 0.01, 0 | 51.52, 0.30, 21.87 |
| `drill`, load average 28 to 215 | 35 to 70 | 42.02, 68.18, 343.02 | 0.01, 0.02 | 371.28, 486.05 |

One fault showed. A relay wanted a margin for its next hop even on a re-sent bundle, where that hop only repeats its Fulfill. That cut the 4 s
in which a node may come back to 3.5 s, and is fixed. It does not cure the drill, where the price comes too late for it.
Counting such a bundle without a price would let the next hop name its own credit, and a longer expiry is a longer free option. So
the rest is what an outage as long as the expiry costs, and it stayed under 0.01 of the bound.

## A payout that the balance cannot cover

Payouts were paid strictly in order, so one that was larger than the balance stopped every customer's. Letting all others pass would starve it
in turn. They may now take its amount ahead of it, which is more than the whole balance, and after that half of what payouts are granted.

## A deposit for nobody

A transfer whose memo named no account stayed in the node's balance, and nothing said so. Holding it for the operator to assign
needs a list, an API and a person, and the sender hears nothing meanwhile. Sending it back needs only the outbox, which already pays
exactly once. The refund commits with the statement's line number.

One payout for each stray transfer would have been a way to jam the outbox at no cost: an account can make 1,000 transfers a second
and gets its money back, while a node pays at most 256 in a batch. So 16 are in the outbox and the rest are added up by sender.

A transfer with no memo cannot be told from an operator's own top-up, or from another node's refund, so it is kept. It is written
to the history, where the operator can find it.

A hub could still grow a node by its statement alone, since only balances were held to the limit on assets, and nothing limited the
senders. Two huge refunds also added up to a record that a start could not read. A line past a limit is now left unread and asked for
again. Skipping it would lose an honest deposit, and closing the connection would stop the top-ups.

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

## Smaller rules, and their reasons

- A withdrawal is checked against the node's own money when it is made, and again when it leaves. That figure leaves out deposits that the node has not read, the most that each peer has taken beyond its due, overdue and lost flights, what a peer was twice asked to release, what swaps in flight will pay out, and parts of the hub's unit. All of it is journalled, so a restart or a hub's outage changes no answer.
- Captures and releases come first in a batch, since they bring money in.
- A capital goes first to what the node's own customers were just refused. Then each lane gets a floor, from a quarter of the capital split evenly. Then comes what each lane carries, and the rest goes by weight, to ride out bursts and a hub's outage. What a dead peer keeps counts against the capital, but cannot take the other lanes' floors.
- In a short account, payouts together weigh as much as all the lanes. Money is set aside only for payouts that the node can pay, so that one large payout blocks nothing. While deposits keep coming, half of them is saved for the oldest that it cannot pay.
- What a lane borrows counts as income of which it took all. Idle lanes lend first, and keep one large packet's credit each, but together at most about half of the money.
- After a restore, a node reads to the end of each statement before it books a line. That shows which deposits the lost books had sent back.
