# Prices

## Pull for senders, push for followers

At full size some 3,000 senders use 150 makers. A snapshot costs its receiver 55 µs to accept, and each message
costs a socket write and a wake-up, so what counts is snapshots delivered a second.

- Pushing to every user delivers one a second for each maker in use. Makers that are not peers also need
  subscription trees, with repair when a relay dies.
- Pulling just before expiry delivers one for each lifetime. A sender that quoted every 10 ms for 30 s asked at
  most 16 times and never waited (`a_busy_sender_never_waits...`), where pushing would deliver 30.

Senders pull. The cost is a quote from a price up to 3 s old, which a refused swap corrects by fetching again.
Followers lose money on old prices, so they get pushes. Only pulling was built for distant makers.

Pulling is also the main defence: a node takes one answer for each ask, so a flood is dropped as unsolicited in
0.04 µs without being parsed.

Asks share a request only when their routes are equal. Sharing by maker would send fewer, but then a peer could
hold up everyone's fetch for a second at a time by naming a route that swallows it.

## Restarts without a sync for each snapshot

A subscriber must not take an older snapshot after a crash. Waiting for a sync before using each snapshot would
put the disk on the path of every fetch. At first, sequence numbers rode with other commits, and a node refused
what was issued before it started. That trusted the maker's dates: after a crash, a lower number with a newer date
was accepted. Three ways to close it were weighed, and only the last was built.

| Way | Cost |
|---|---|
| Commit every number before use | A commit at each relay of each cold fetch |
| Make the number the date, and refuse any that is ahead | A node and a maker whose shared clock was an hour fast could not trade for an hour. Every start waits 500 ms more |
| Keep numbers in step with the clock, and commit first only those that are ahead | A commit for each fetch in the 4 s after a maker starts, or while its clock leads by more than a snapshot's age |

A start now refuses by number, not by date, and its own clock stands in for the records that the crash lost. A maker
reserves 4 s of numbers with one sync. With no journal it starts 4 s ahead too: the first version started at the clock,
and the test in which a maker restarts and then loses its disk showed its numbers falling.

Two cases stay open. One is a node's clock set back across a crash: only a commit for every snapshot would cover that.
The other is a maker pushed out of a full cache while its numbers were ahead of the clock: keys are free, so no bounded
memory can count for them all. In neither does a maker gain anything that signing a higher number would not give it.

## The cache

The first version gave a maker a place when an ask for it passed through. One peer asking for 500 invented
makers a second would then have stopped a relay from learning any new real one. Now a place is taken only by a
verified snapshot, the oldest one that only peers wanted gives way, and a forgotten maker is treated as after
a restart.

## Position limits are quantities

A limit in the maker's unit is easier to write, but it is valued at the very price that may be false: a price
of a hundredth would let a hundred times as much out. So each limit is in its own asset.

## Loss is marked at every repricing

Counting only closed round trips would miss a one-way corridor, whose positions close outside the mesh at prices
that the node never sees. Marking positions at each repricing counts both kinds. It also means that an honest
jump in the market uses up budget, so a budget should cover the largest position times the largest jump that the
operator means to trade through.

## Repricing follows the source

On a free-running one-second timer a reading can be a second old when it is first signed. With 3 s of validity,
one missed reading then leaves no margin. So news may bring a repricing forward by half a period, which locks
the timer to the feed. For the same reason a follower leaves out leaders that have under 1.5 periods left, as long
as a majority remains: otherwise one stalling leader would take the follower's snapshot down with it.

## Senders need a second opinion

The design guards makers against liars and leaves senders to their minimum. But the default minimum is 1% under
the quote, and the quote is the maker's own word. A lie in one direction shorts the sender by any amount, and no
audit figure shows it, since the payment met its minimum. A lie in the other sets a minimum that no route can
meet. That one did show, in the price flood scenario: payments failing with F04 until they timed out.

Pricing a second route for every payment would double the route searches. A panel of five makers costs five
asks a minute, because an old opinion is good enough to clear a quote and only a refusal needs fresh ones. Only
the panel was built. Packets lost to F04 in the simulator, of about 700,000:

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Without a panel (6a98345) | 2,097 | 1,776 | 979 | 2,818 |
| With it (fdd0431) | 48 | 186 | 193 | 664 |

On seeds 1 and 4, most of the rest were due within a second or so of the 5% jump in the market, where the minimum
is meant to refuse them. The others are not explained.

## One vote for each peer

The first panel gave each key a vote. A peer that paid half the market rate, with four invented makers behind it, confirmed itself and
took half of every payment. The `many-makers` act does that on 12 nodes: with a vote for each key, 74, 50 and 34 of about 200 payments
arrived under their floor on three seeds. With a vote for each peer none did, and all were delivered.

Keys are free and lanes are not, so votes follow lanes. A maker also cannot vouch for a route that shares a node with the way to it, or
one party would reach its own maker through a second peer. The price is that a node with one peer needs `trusted_makers`.

Choosing whom to ask went wrong twice. One search from all peers at once gave every maker to the best-connected peer, and a sender in
a grown network of 300 nodes had no second vote: 1.3% of all packets failed. A search for each peer mended that. In networks of eight
nodes two peers could still compete for one maker, in about one random scenario of 3,000, so a wider panel is now sought round the
route that needs it.

## An unsigned lifetime

`left_ms` lets a node with a slow clock drop a snapshot in time, but any relay can write it. Ignoring it would lose that protection.
Believing it only from the maker would lose it for every distant maker. So it is believed, but never for less than the snapshot that
it replaces had left, and a later copy can raise it up to the signed expiry.

## Whose money

Positions were worked off by the hub's totals of deposits and withdrawals. Those include customers' payouts, miss transfers, and
count from the day that the account opened. Deriving the maker's equity from balances was weighed and dropped: the hub's and the
node's figures are never from one instant, and a position that can only shrink would erode with every wobble. The node now reads its
statement, where each line says whose money moved and when.

Selling only its own money made the lab's makers insolvent in 14 of 600 random scenarios. The lab's treasury had been sweeping what
their customers received, and the makers had been selling money that they did not have.

## The price flood on real processes

300 nodes, 20,000 packets a second, 30 flooders and 2 liars, on one 32-core machine that other work shared.
Every run had a clean audit, with no bad snapshot accepted and no stale swap. The scenario asks for 90% of
packets and a median under 100 ms.

| Seed | Load average after the run | Fulfilled | p50 ms | p99 ms |
|---|---|---|---|---|
| 1 | 60 | 99.996% | 26 | 606 |
| 2 | 144 | 71.5% | 246 | 18,874 |
| 2, again | 48 | 99.98% | 23 | 336 |
| 3 | 82 | 99.97% | 30 | 348 |
| 4 | 121 | 90.7% | 303 | 3,473 |
| 4, again | 64 | 98.6% | 45 | 1,130 |

In the two runs that missed, nearly all the lost packets were refused as busy. The repeats ran a later commit
(b4b2a82) as well as under less load.

## Smaller rules, and their reasons

- A payment waits for a trusted maker that is silent, and does not fall back on the vote. A peer could be withholding that maker's answer, or hiding the way to it.
- A slippage counts from no more than the confirming makers' best mid price. Otherwise an offer that is never honoured would put every other route under the minimum.
- A route with several conversions shares one band among them, so that a lie cannot be spread over several hops.
- Every rounding favours the maker, so splitting a swap never gains.
- A payment in pieces moves the lean itself, so it is quoted at the price of its last piece.
- A deposit works a position off only after it has made up for the operator's credits in that asset, and for a hub's losses. Until then the money is customers'.
