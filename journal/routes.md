# Routes

Figures are from `examples/routing` on the shared 32-core machine, usually while others were building, so
times vary by a factor of two. Later ones are in [Timings of single parts](part-timings.md#routes).

## Signatures are checked on use, not on arrival

3,000 nodes that each check 3,000 signatures at 45 µs make 405 CPU-seconds, and 135 ms for each restart.
A node routes through a small part of its table, so it checks those nodes, and any two announcements that
disagree. Fetching a whole table then costs 7 to 10 ms for both ends together. The price is that an honest node
can pass a forgery on, so a bad signature cannot close a link: it only uses up that link's budget. Tables
compare by content, not by sequence, or a forgery numbered `u64::MAX` would never be challenged. The eager
form was not built.

## Pull from one peer, not push to all

Pushing sends each announcement over every link. Pulling moved 7,252 MiB when 3,000 nodes started together,
against 6,176 MiB for one table each (2,108 KiB). The rest is mostly listings.

The `false-routes` act announces twice a second. On paper that made every node pull five times a second and rebuild
its graph as often as its budget let it, so pulls went down to two a second (with a larger burst) and routine rebuilds
to one in 4 s. A cold start got no slower: 4.3 s against 5.3 s.

## What the tests found

- petgraph found legal paths that the search missed. It gave each vertex one label and refused to extend it
  past 12 hops or through a node twice, so a cheap illegal walk hid a dear legal one. Now it finds the
  cheapest walk, and repairs it: by barring either port of a repeated node, or by a bound on hops.
- Standing by shortest paths lost real nodes to a flood of invented ones. Random walks keep them all.

## The time to find a path

The first guess was that an A* search, with the source's tree as its estimate, would see little more than the
path. A first choice takes under 1 µs, but a second takes 12 to 24 µs, because avoiding the first hop spoils
the estimate nearly everywhere. Three bounds followed, each from a measurement:

| case | before | change | after |
|---|---|---|---|
| the busiest node, 5% of payments refused | 21 µs a find | trust a tree with tolls in it for 76 ms | 5 to 9 µs |
| the same, every offer turned down | 54 µs, with a budget of 8 million edges a second | 4 million | 16 to 27 µs |
| every maker dead, all nodes retrying | 1.1 ms a find | a small free budget, the rest earned by deliveries | not measured again |

## How long a stall is remembered

The hostile-peers scenario at the routing level, with hostile nodes that stall everything. The share delivered at
the first try, with true routes and with false ones:

| half-life at the first strike | gap between strikes | largest toll | true | false |
|---|---|---|---|---|
| 4 s, doubling | 2 s | 64,000 | 95.5% | 89.4% |
| 3 s, doubling | 2 s | 16,000 | 95.0% | 86.9% |
| 2 s, then 17 s | 4 s | 16,000 | 92.9% | 84.6% |
| 4 s, then 17 s | 4 s | 16,000 | 94.0% | 86.2% |
| **4 s, then 17 s** | **4 s** | **10,000** | **93.6%** | **86.4%** |

Within five tries all deliver at least 99.7%. The first row is best against stalls, but a crash looks like a
stall, and it kept traffic off a node that had come back for over 20 s. The last forgives within 20 s.

## Source routes against path vectors

Commit 91b7c8b has both: `routing crash` and `routing vectors`. Path vectors work as in BGP, with the same
costs, spare routes used at once, and updates gathered for 20 ms. Both have 5 ms links, take 300 ms to notice
a dead peer, and get ten tries. 3,000 nodes carry 400,000 packets a second, and 500 random ones die for 5 s.

| | source routes | path vectors |
|---|---|---|
| first try succeeds, in the second of the crash | 93.9% | 95.6% |
| the same, in the next four seconds | 98.4 to 98.8% | 100% |
| delivered within 1 s | 100% | 100% |
| routing traffic for the crash and the return | none for the crash; 1.5 million announcements (500 tables) for the return | 363 million route updates |
| routing traffic to start | 9 million announcements | 210 million route updates |

In the hub-outage scenario the 500 include every maker, and under both designs only the 24 to 25% of payments that
need no conversion have any path. Path vectors then hunt through ever longer dead paths: 961 million updates.

Path vectors deliver slightly more at the first try, because one node's discovery serves all. The model gives
them that for free: updates take no CPU and never queue. At even 100 ns each, 363 million are 36 CPU-seconds,
on machines that are restarting 500 nodes. They also give a sender no way round a hop that advertises a route
and then stalls, and no path to price. Source routes stay. The second of the return is left out of the table:
the two models treat a node that has just restarted differently.

## 30,000 nodes

`routing scale` on the scenario of 3,000 nodes, and on a copy with `nodes = 30000`. One node is measured against the whole
table; 30,000 tables do not fit on one machine. Finding a path hardly changes. Memory binds first: 43 MiB
for routes alone against 3.8 MiB, past the 20 MiB that a node may take at about 14,000 nodes. Next is the
table's own bound, at about 33,000, and the 220 ms for which building the graph stops forwarding. Beyond that a
node would have to keep only the makers and its own neighbourhood, and get the last hops from the receiver.

## Smaller rules, and their reasons

- Makers whose prices are close to the best count as equal. Otherwise all senders would pile onto one.
- A payment's first three refusals for a full lane further on do not count as paths tried, since a far detour is mostly thinner still.
- Once the near paths are used up, the search avoids the lanes that failed, whatever that costs, since the minimum guards the money. A payment to an outside receiver does so from its first final Reject, because it gives up at the fifth.
- "No route" is final only while every announced lane leads to a node that has been heard from. A lane that only one end announces keeps it temporary too, since that is how a freeze looks. "Too large" and "under the minimum" are final only if no route that is down would do, and the search was not cut short.
- A final Reject of a client's packet counts against a path for all accounts only if a relay made it and the packet is not at fault. Any other counts for that account alone: after 32 with no delivery, it prefers other paths for 30 s.
- A node that answers probes and stalls only money is not caught by probing. So no probe lifts the penalty for lateness.
