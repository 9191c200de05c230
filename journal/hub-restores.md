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

## The money on lost lines

Each node first logged a net sum, and knew a repeated deposit by the name of its row. That lost a payout which its payee had not read, and missed repeats in three ways.

**The rule: a node keeps a trail of the lines that it has acted on, and a lost line that is made again changes no balance.** So whoever ordered a lost movement orders it again, and need not know who saw it.

- The payer's node does that for its transfers. Those that were answered but are on no line yet are journalled apart, so it knows exactly which are lost.
- One that the hub refuses, because it has lost the payee's account too, stays owed and is tried every 3 s. It holds up no other payout.
- A withdrawal was at first not ordered again, since the hub's operator could hand the money out twice. [It now is](hub-arrears.md), with a warning.
- A refund goes with its line. If that is lost, the refund is dropped, and a repeat goes back again. The other way, to pay it anyway, gives a sender that never repeats the node's money.
- What is left is one signed sum for each method, journalled and listed. The operator's deposits and withdrawals under a `make-good:` key go to it, so they are not the maker's own money.

The trail costs about 30 bytes a line, 46 for a payout, in one row for each 1,024. A row for each page broke the limit on rows under a flood of dust.

## Not built

- **Waiting for every node.** One that has left for good would stop the hub at each power cut.

## What it cannot do

- Lines that an earlier release read have no trail, and their keys were never stored. A deposit that may repeat one is held for review, and a transfer with no memo comes off the sum. The payouts of that time are found in the history.
  A node that is upgraded only after the loss has no sum either, and says so.
- While such lines are lost, a deposit of the node's own capital looks like a repeat of one. The log says when nothing is left.
- If every node that could prove a loss is down, the hub confirms orders on the old data. If the latest data comes back, they are a loss to accept like any other.
- A mark names only its last doubtful start. If money moved on a snapshot through two such starts, its marks may stop the latest data too, until `accept_loss`.
  The hub's count of shared lines is then too high, so the node takes it as a bound, and bisects by the times in its trail. It cannot for lines that an earlier release read.
- A node that has ever retired the hub does not search its history for the lost payouts of the first two releases. They must be made good by hand.
- Until a listed sum is made good, the books count a surplus as equity, though the node neither withdraws nor sells it. A sum that is made good twice is listed again, the other way round.
