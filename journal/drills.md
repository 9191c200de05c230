# Drills: sizing, money and several machines

## Holds follow routes, not the topology

**Problem.** The budget for holds is fixed, and the busiest sender originates 11.65% of all traffic whatever its degree.
At 800,000 packets a second and 3.33 USD a packet, that is 310,000 USD a second, nearly all on a few first choices.

| Way to spread 213 million USD over 76,272 holds | What that sender gets |
|---|---|
| Equally | 3,794 USD a hold with the floor: 12 ms of its traffic |
| By a survey of first choices, with second choices at 0.3 | About 21 s on first choices (80 hop-seconds over 2.80 + 0.3 × 3.17 hops) |

The first row is arithmetic, and was not run. The survey uses the nodes' own route search, so it cannot drift from what they
do: the 3,000-node plan expects 2.80 hops, and a drill of it measured 2.80. It takes 0.5 s on 32 threads and 1.2 s on 4.

The routes are shorter than the 3.5 hops that the cost estimates had assumed. With 15 makers, a 300-node network has 2.08.
That follows from tying each node to three makers, which is also what lets it survive the loss of two.

## The treasury

Customers are refilled by a transfer at the hub, of exactly what their traffic offered. That amount is a function of the
seed, so a treasury that loses power sends the same orders again, and the audit needs no record of what was credited. Crediting
through the node's API would have been simpler, but the deposit that backs the credit would then look like a maker's position.

**A wrong guess.** The float was first sized by what a customer sends. A node that receives much and sends little was swept
back to a small balance every 2 s, so its customer's one large payout never fitted, and stayed pending. The smaller drills did
not show it. A run on 16 machines ended with one pending payout. The float now covers receipts, and a payout is at most half
of it.

## Keeping machines in step

| Option | Why not, or why |
|---|---|
| A start time on the command line | Start-up took from 1.3 s to 43.5 s, so the time is either wasted or missed. It says nothing about who is still there at the end |
| Tallies by receiving machine, with outages applied at the merge | 64 machines × 300 s of histograms does not fit in 1 MB a record |
| Beacons: each machine says how far it has got | Chosen. The same datagrams give the start, the closing barriers, and when a receiver's machine was down |

Only the last was built. A gap counts as an outage from 2 s, ten beacons, or when the sender's life changes. A shorter limit would
let an overloaded machine exclude its own failures.

A machine that loses power has forgotten which payments it sent. Saving before each send would put a sync in the measured
latency, and looking up every payment of the outage costs 15,000 requests for each second of it at the busiest node. So it saves
once a second, and never sends more than 3 s past its last save. After a restart it asks again for those 3 s only.

## What the first drill found

Several of the first few dozen start-ups hung, with one process spinning. The poller's token for the listener decoded to the key of the
first connection's slot, so an accept during that connection's dial left a deadline that nothing could remove. The simulator has no
sockets, and could not have seen it.

## The traffic is the same on any number of machines

Each sender is a Poisson process with its own seeded draws. Senders' shares and `swap_share` are exact. Receivers and corridors are fitted to what those leave, so the busiest corridors come out flatter than their Zipf law.
`cargo run --release -p tallow-lab --example plan -- SCENARIO` shows what a scenario comes to.
