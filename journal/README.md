# Journal

Why Tallow is built as it is: each entry gives a problem, the options, what was measured and what failed. Figures are
those of the commit that recorded them. The current ones are in [`docs/`](../docs).

| Entry | What it records |
|---|---|
| [Bundles](bundles.md) | Why a link carries bundles and a whole payment is one; why hedging was dropped |
| [Forwards are not journalled](forwards-are-not-journalled.md) | Finishing packets after a crash by sending them again, and what that costs |
| [Connections](connections.md) | Keeping one connection for each key when both ends dial |
| [Commits](commits.md) | Which copies a commit waits for, and which kind of write it uses |
| [Replication](replication.md) | Recovering from copies that disagree, without truncating a log |
| [Restarts](restarts.md) | Starting quickly under load, a stall between rounds, and what resident memory is made of |
| [The history's index](history-index.md) | Idempotency for ever at one lookup a payment, compared with SQLite |
| [Funding](funding.md) | Splitting a short account between lanes; reserves; deposits for nobody; old books; payouts whose answer was lost |
| [Routes](routes.md) | Source routes against path vectors, pulled gossip, stalls, and 30,000 nodes |
| [Prices](prices.md) | How snapshots travel and survive restarts, and what limits a maker's risk |
| [Plain STREAM](outside-stream.md) | Paying and being paid by other Interledger software |
| [API load](api-load.md) | The shape of a batch, and what profiling the API showed |
| [Events](events.md) | Telling a shop of every payment across crashes, and the console |
| [Drills](drills.md) | Sizing holds, keeping money in circulation, and keeping machines in step |
| [The simulator](simulator.md) | The bugs that it found, and breaking the rules on purpose to test the audit |
| [Hostile peers](hostile-peers.md) | A simulation that never ended, stalls, saturated cores, lone makers, dust and full route tables |
| [Review and fuzzing](review-and-fuzzing.md) | What reading and fuzzing found, and what is left open |
| [Peak](peak.md) | What binds at 800,000 packets a second, what did not help, and overload |
| [The tail](tail.md) | From a p99 of 623 ms to under 250: round spacing, placement, mirrors and two stalls |
| [Resident memory](memory.md) | Putting the code that a node runs in one place, and returning what it frees |
| [Outages](outages.md) | A machine that never returns, brief stalls, and an overloaded sole relay |
| [Overload](overload.md) | Why a mesh on too few cores collapsed, and telling an overload from a few busy nodes |
| [Power loss](power-loss.md) | Stalled nodes that passed for busy, searches for hopeless payments, and a machine lost with its hub |
| [One core](one-core.md) | Making a forward cheaper: cold memory, and commits that waited two rounds |
| [The baseline](baseline.md) | The commit and the scenario that later commits are compared with |
