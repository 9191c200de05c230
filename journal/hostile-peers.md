# Hostile peers

The scenario has 300 nodes at 20,000 packets a second for 45 s. Thirty of them perform fifteen acts, the two widest stall and skim,
and 40 are killed. All runs shared one 32-core machine with builds and other runs, at load averages of 30 to 150, so small
differences in time mean nothing.

## A simulation that never ended

One seed had not finished after 25 minutes. The first profile showed decoding: each of a hostile node's fifteen layers decoded every
frame, both ways. Layers now look at a frame's first byte, and a hostile node's witness skips what the node sends, which the audit
never reads.

That was not the cause. Counting frames by kind showed 5.4 million re-sent Prepares in 4 simulated seconds, all between hostile nodes.
An overspender adds 100 copies to each Prepare, re-sent ones too. With enough bundles stalled, resuming a link overflowed the
connection, which closed, came back and resumed again.

The first fix spared accomplices the copies of re-sent bundles. Prepares from hostile to honest nodes stayed at 550,000 to 800,000 in
each 4 s, against 6,900 before the attack. Then another seed looped in the same way against an honest peer, with 14 million frames in 4 s.
An overspender now stops copying while 2 MiB wait on the connection.
That made the first fix needless, and it was [taken out again](review-and-fuzzing.md#a-second-review), since it eased the workload.

What is left is flat: decoding 19%, allocation 10%, the engine 9%, witnesses 7% and signatures 7%. Huge pages saved 12% and were left
out. Running hosts in parallel was not built: a window of 200 µs holds about 20 rounds, and seeds already run side by side.

## The slowest payments

Nearly every payment that took over a second had waited out a stall's 4.5 s timeout. Until that timeout its sender had learnt nothing,
so all its new payments went the same way.

| When the two widest nodes begin to stall | Payments over 1 s, of those begun in the next 6 s |
|---|---|
| A small shared toll for every 0.5 s that a bundle is overdue | 2,009 |
| A full toll on each node of the path that delivered nothing meanwhile, whose record of deliveries also halves | 996 |

Sharing failed because the formula gives a hub with a long run of deliveries 3% of the blame, and the unproven receiver behind it the
rest. The old code was not counted in the same way.

The p99 is now one timeout, 4.5 s. To get under it, fewer than 1,300 payments may stall, and each of 270 honest senders has to find
out about several stallers for itself. A shorter timeout would break resuming after a crash, and [hedging](bundles.md) can pay twice.

Calling a bundle overdue after 125 ms, and not 500, was tried on the scenario's own seed. Over some 25 s, first tries that took over a second
fell from 3,911 to 3,651, hostile senders' included. That is too little to move the p99, so the runs were stopped and it was not kept.

## Probes

Calling a bundle overdue sooner gained little by itself, because the next payment paid for the doubt with another stalled bundle. Now a
doubtful path carries a worthless probe first, and doubt lasts until a delivery. The receiver must fulfil the probe: a peer that fulfils
late or falsely passes Rejects on. The target was a p99 of 500 ms, over the run and in nine seconds of ten, and it is not met.

`tallow sim` on the scenario, one run each, on 32 simulated cores. Each delivered 99.7% or more, with a clean audit.

| | Seed | Seconds | p50, ms | p99, ms |
|---|---|---|---|---|
| No probes | its own | 45 | 68 | 4,653 |
| Probes, with an overdue node's toll halving in 0.5 s | 111 | 25 | 60 | 1,278 |
| That toll halving in 8 s | 111 | 19 | 51 | 778 |
| And no limit on searching | 111 | 19 | 51 | 590 |
| And a proof that lasts 0.3 s in place of 1 s | 111 | 19 | 54 | 532 |
| No limit on searching, and 0.6 of the patience | 111 | 19 | 52 | 631 |
| The 8 s toll, and a doubled allowance for searching | 112 | 45 | 184 | 3,473 |

The runs of 19 s end before the kills, so they compare only with each other. The last row's settings were kept.

Three things remain. Each sender still loses a bundle or two to the first staller that it meets, about 0.6% of the payments in 19 s, which
spoils the second or two after each wave. A corridor's window filled with stalled bundles and held up new payments for 2.5 s, which an
overdue bundle now prevents by giving up its place; the table is from before that. And the floods saturate the widest honest nodes, so
that a round trip on an honest path takes 300 to 500 ms. In the last row 28.5 of the 32 cores were busy, and the hostile nodes made
104 million tries, against 29 million in the first. The likely cause is that an overspender copies each of its node's probes a hundred
times, as it does any Prepare. [Floods](floods.md) has what was found, and done.

## Saturated cores

On a crowded machine the drill delivered 66.9%, and nearly all the rest was refused by senders as busy. A commit passes through
several run queues, so hops fell 125 ms behind and said T03. Senders took that for overload, but the time went on rounds and floods,
and shedding payments did not cure it.

| Drill on 12 cores that other work also used | Seconds | Fulfilled | p50, ms |
|---|---|---|---|
| A throttle of credits, rounds up to 5 ms apart | 45 | 92.6% | 307 |
| A window; rounds hardly spaced, by a bug in judging the machine | 45 | 80.1% | 256 |
| A window, rounds up to 10 ms apart | 30 | 80.3% | 352 |
| The same, up to 40 ms | 30 | 99.996% | 217 |
| Up to 10 ms, with the window's two fixes below, in a slower build with logging | 30 | 88.7% | 557 |
| That build, with rounds spaced by the wait for a core | 30 | 94.3% | 573 |
| The same code in a release build | 45 | 99.98% | 248 |

Rounds of 40 ms everywhere would cost a healthy mesh its latency, so the spacing follows how late a process wakes from its own pauses.

The window had two faults. Stalled bundles kept their places, and a hop that lagged for a moment shrank it although the retry went
round. Both show in the simulator, in `hops_that_hiccup_and_peers_that_stall_do_not_get_other_payments_refused` and two more seeds:

| | Fulfilled, seeds 1 to 3 | A sole relay in a fivefold surge |
|---|---|---|
| Neither fix | 76.9%, 56.4%, 78.8% | 55.0%, 50.9%, 51.9% |
| An overdue bundle gives up its place | 92.4%, 64.2%, 81.0% | the same |
| Only a second busy answer in a row counts | 92.5%, 84.6%, 94.8% | 52.6%, 48.3%, 49.0% |
| Both | 99.7%, 92.2%, 98.8% | 52.6%, 48.3%, 49.0% |

So the second fix costs a real overload about a twentieth of what it delivers. With twice as many hops lagging, both fixes still deliver
only 66 to 87%: lag that shedding cannot cure is still shed, once it is common enough.

## A lone maker

Anyone can announce the cheapest conversion for a pair. With fewer than two other makers pricing it, the quote was believed, and the
default minimum was 1% under whatever it said. That is a wrong result on default settings. Trusting makers that are peers was
rejected, since no peer may cost more than its limits. A payment by slippage now needs one other maker to agree, or the operator's trust.

A silent panel used to mean belief too, so a neighbour could withhold the answers and then lie. It now means waiting, and the node
asks 16 makers, so that five stalled feeds stop nobody. An attacker with several keys can still back itself where honest makers are few.

The first version failed a payment at once when the sender knew of no other maker. The black-box checker showed that a sender which has just
started, or whose links are down, cannot know that. Such a payment now waits out its timeout.

## Dust

Each receipt stays in the history, and a stranger could add them for a billionth each, or for nothing by closing payments that never
began. A smallest payment would have ended micropayments and left the closings. A plain budget would have let a flood keep honest
failed payments pending for ever. So there is an allowance, and beyond it overdue payments are closed by one date, which takes no room.
That needed the sender's timeout in each bundle's sealed terms. [Limits](../docs/reference/limits.md#dust) has the rules.

At first a closed date was final for any payment under it. A receiver whose clock was ahead during a flood could close a date in
the future, and then refused every payment until it came.

| Option | Why not |
|---|---|
| Lower the date when the clock falls back | A hop that kept a bundle could deliver it after its sender was told that nothing arrived |
| Advance the date only by the monotonic clock | A start with the wrong clock sets the first date all the same |
| A date for each sender, or a set of closed spans | Keys are free, so a flood fills any bounded table |

Safety needs only that a payment's dates never fall, and not that they are true. So the receiver now answers a closed date with a later
one, which a live sender adopts and a kept bundle cannot. That also serves senders whose clocks are behind, who were refused before.
The test used such a sender to stand in for a kept bundle, and now has a hop that really keeps them.

## Full route tables

Invented nodes can fill a table, and each pruning or new graph of a full one stopped forwarding for about 200 ms. Dropping nodes of low
standing sooner cannot tell them from a real region behind one lane. So tables of over 4 MiB are worked through in slices. With 30,000
nodes the first find took 602 ms on a crowded machine, and its longest round 65 ms. Growing a tree is still done in one piece.
