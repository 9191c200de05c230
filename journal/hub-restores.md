# A hub that went back

The first fix stopped a hub in memory when a node showed a higher mark. Testing broke it in five ways, all for one reason: the hub did not know its own history.

**The rule: the ledger records each run, each proof and each acceptance, and a mark is judged against that record.** So the verdict travels with the data.
It outlasts a restart, and is gone when other data is put in its place.

| The mark | Verdict |
|---|---|
| Is within what the ledger had when that run ended | Sound |
| Rests on an acceptance that gave this data up | The hub stops, and that node never reads this data |
| Rests on a start that began behind what this ledger had by then | From an abandoned snapshot. It stops nothing |
| Is older than a run that accepted a loss | The node is told how many lines they share, and goes on from there |
| Any other | The hub has gone back, and stops |

The shared lines are found by each line's place in the whole ledger, and not by its time: a node that dealt with a snapshot has read lines that are later than ones it has missed.

## Not built

- **Sending lost payouts again.** The payer does not know which were lost. So books stand, and each node logs the sum to make good. One that does come again is credited once.
- **Waiting for every node.** One that has left for good would stop the hub at each power cut.

## What it cannot do

- If every node that could prove a loss is down, the hub confirms orders on the old data. They are lost if the latest data comes back.
- A mark names only its last doubtful start. If money moved on a snapshot through two such starts, its marks may stop the latest data too, until `accept_loss`.
  If the operator goes back and forth between two such histories and then accepts, a node may pass over a deposit that it never saw. The sum that it logs includes that.
