# Whole remittances in the lab

The lab refused remittances with any event that strikes a machine, and every drill in which a fee changed failed its audit. So the bad hour of whole remittances could not be run.

## The audit of fees

**The witness was wrong, and the node right.** A drill wraps its witness in a meter, which passed on all of a layer's hooks but two. One of those tells the witness of an order of a fee.
The simulator has no meter. A lint now fails a meter that leaves out a hook. In `tests/broken-rules`, a relay that keeps its first fee must still fail a drill.

The first run of 345 s at full size then failed, for 3 bundles at one maker whose fee had changed. A witness that takes a node over presumes any of its planned fees, and took the last of them for the one in force.
So a bundle that waited for the disk, while a later one left with the new fee, had no excuse. A unit test has that order. The run kept no frames, so the match is by kind. The next run had the same changes of fees, and was clean.

## Witnesses of nodes that move

A node that had served from a second host lost its witness. An hour's rolling restart would have left none.

| Option | |
|---|---|
| The successor fetches its predecessor's file | It adds to each takeover that the drill is timing, and a destroyed host makes it wait |
| Each host carries on from its own file | A node that comes back meets flights that have ended elsewhere, and seems to drop them |
| **Each life has a new witness, and the audit adds them up** | Lower bounds and breaches stay exact. Upper bounds widen by what was open between two lives |

Every run at full size heard 100% of the witnesses, where the bad hour had heard 84 to 98%. The price is that a restart on the same host now also has such a seam, if nodes have standbys on several hosts.

## Budgets

A firm's budget is a tenth of its customer's float, and a small node had less of its own. The treasury now adds the budget, and the money that waits for payout.
At full size, seven machines once gave up at a budget that was refused as busy or answered late. The drill now asks for 30 s.

## The firm

- **It follows its account's events.** Polling a list cannot keep up once thousands wait in it, and cannot time the sender's knowledge of a payout. The cost of the streams was not measured apart. The simulator has no such stream, and so no second clock.
- **Each receiver has its own name, in several spellings.** Many payees at one account would need its backend to answer each check. By the code, that adds a round trip, and an account keeps 1,024 checks for 4 s, or 256 a second. It was not tried.
- **A client that rejoins looks its payment up by key** before it asks for a quote, since a second quote would make the order another one.
- **A payment that comes back is bad.** It had counted as arrived if its sender was charged in full.
- **A check that says `unknown` is not repeated.** That is strict, and shows how often checks fail.

## The load

Its threads run at a raised priority where they may. Offered 8 times what 48 nodes on 4 cores delivered, they offered every payment within 137 ms.
Clients repeated a payment that had to be answered every 50 ms. They now pause for up to the second that `Retry-After` asks for, and give up a quote after 10 s.

With several hosts, each thread saves all of its tallies every second. Those grow with the run, and a whole hour at full size has not been tried.
