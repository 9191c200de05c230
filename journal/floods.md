# A peer that floods

**Problem.** With probes in place, `hostile-peers.toml` still had a p99 of 1.5 to 3.5 s, and its median had doubled. Each payment was traced in the
simulator, with a throwaway patch, and the slow ones were classed by where most of their time went. Shares are of all packets, on the scenario's own seed.

| Over 500 ms, mostly in | With quicker probes | And flooders ignored |
|---|---|---|
| A bundle or probe that an honest path delivered, or was late with | 0.96% | 0.01% |
| A bundle that a staller sat on | 0.51% | 0.33% |
| A price, mostly just after a restart | 0.19% | 0.19% |
| A probe that a staller sat on | 0.14% | 0.01% |

So stallers were the smaller part. Honest nodes read 500,000 Prepares a second, against 7,000 before the attack, and refused nearly all. The widest
of them had no time left on their one thread. The two columns also differ in their spacing of rounds, which is short in both.

## Options

| Option | Outcome |
|---|---|
| Fewer tries from the hostile nodes' own senders, since each is copied a hundred times | Charging every failed try to the retry budget took 31,000 to 27,000. Kept, as it is the simpler rule |
| Answer no more than so many | The reading remains, and an honest peer's bundles would stall |
| Throttle any link with many refusals | Anyone can have an honest peer relay bundles that will be refused, and so shut its link |
| Close the link | It is back in 20 ms, after a handshake, and sends everything again |
| **Stop reading from a peer that has provably broken rule 2** | Chosen |

What is read at one instant was all in flight together, and an honest peer keeps that within its hold, whatever it relays. The margins are for a hub's
word that is late. A peer that is ignored falls silent, so its neighbours refuse at once what they would have handed to it.

It does not stop floods that a hold covers, such as dust or replays. And an overspender's other acts now reach its peers for less of the time.

## What each part gains

`tallow sim`, the whole scenario, one run each. Every run delivered 99.98% or more, with a clean audit. The runs with a tenth of the spacing stood in
for [the pacing](rounds.md) that came later.

| | p50, ms | p99, ms | Seconds of 45 with a p99 over 500 ms |
|---|---|---|---|
| Before | 126 | 1,507 | 37 |
| A tenth of the spacing; a payment keeps to the path that it probed; probes after a restart; every probe can be overdue | 53 | 1,393 | 38 |
| And relays commit nothing for a probe, and the retry budget above | 51 | 786 | 26 |
| And flooders are ignored | 22 | 223 | 4 |
| The same with all of the old spacing | 53 | 385 | 7 |
| The same on seed 11 | 60 | 778 | 13 |
| Shorter rounds, and a flooder that dials again stays ignored | 19 | 99 | 5 |
| The same on seed 11 | 19 | 215 | 5 |
| As released, with all other work of that time | 24 | 112 | 3 |
| The same with limits set without foresight | 24 | 120 | 3 |

**Little margin:** nine seconds of ten allows four bad ones. The first second of each wave is bad, since each sender loses a bundle to find out. So may be the
second before the kills, and one or two after the restarts, when a node has no prices and waits up to a second for second opinions that hostile makers withhold.

## Wrong guesses

- **Senders should grow wary at their first late bundle.** It gained nothing (p99 885 against 786).
- **The first prototype seemed to gain nothing.** The simulator still handed over all that a flooder had queued, up to 2 MiB, where a server reads 256 KiB at a time.
- **Only a lane's own refusals count.** A flood that is let in and then refused at the next lane costs as much.
