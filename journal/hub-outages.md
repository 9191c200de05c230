# Payments whose hub is down

**Problem.** A dry lane said only "too little credit", which senders took for congestion. A doomed payment waited 30 s and sent 51 bundles, and hundreds ended in part.
Lanes at a second hub were not used without a feed: 19 of 100 payments arrived.

## Whose word counts

| Option | Why, or why not |
|---|---|
| A hop's refusal shuts the corridor | Any relay could then stop a currency |
| Each member announces the outage | Signed, and known in advance. But 2,000 members would tell 10,000 nodes twice. Not built |
| **A hop's refusal is hearsay, and the payment's ends are asked** | Chosen. An end can stop the payment anyway, and a liar costs a payment in pieces one round trip |

Simulated: 100 nodes, 5,000 packets a second, and the busiest of eight hubs down for 35 s.

| | Seed | p99 of those that got nothing, ms | Ended in part, of 10,600 | Between other hubs, % |
|---|---|---|---|---|
| Before | 1 | 30,933 | 26 | 99.68 |
| Given up at once | 1 | 369 | 2 | 99.46 |
| **Given up if the hub is still down 1.15 s after the order** | 1 | 1,573 | 2 | 100 |
| | 11, 12, 13 | 1,573; 1,622; 1,704 | 0, 6, 4 | 100 |

Giving up at once failed payments that came just after the hub's return, before their nodes had dialled it again. After two minutes nodes dial less often, so that gap then comes back.
Those that still end in part were mostly ordered in the first 1.5 s, while an outage cannot be told from a takeover.

As drills of 20 s with the hub down for 12, seeds 31 to 33 had no payment that ended in part, and 100% between other hubs. Those that got nothing had a p99 of 2.2, 1.6 and 1.5 s.
A few that had begun in pieces in the outage's first second waited for its end.

## One asset at two hubs

A setting of its own would have needed a second kind of conversion in routes, quotes and the switch. A maker with one asset and no spread needs only a constant price,
and a limit for each hub, since such a swap leaves the asset's position at zero. On real processes, with a hold of 200 and a limit of 1,000, exactly 120 payments of 10 arrive, at par.
