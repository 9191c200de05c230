# How the witness follows a flight

## The problem

The witness must know which bundle a forward was made from, to judge its fee, its price and its source's cap. It used to ask the node, whose ids followed from their sources'.
That failed twice, in ways that plain restarts showed:

- It judged only 14 of 22 swaps that a restarted maker had priced wrongly, since a repeat that waited for a link was never tied to its question.
- On 11 of 40 seeds it accused a maker that was right. It took a second copy for the duplicate of a first that had expired unseen, and judged it by the first's prices.

With [flights](flights.md), ids are random, and a flight outlives a restart with no Prepare to show it again.

## Options

| Option | |
|---|---|
| Ask the node for each forward's source, and check the conditions | Exact, and not built. A node that names no source escapes the checks of fee and price |
| **Pair by the frames:** the conditions, the next hop and the hops that remain | Chosen. It takes no word of the node's |

Bundles can look alike, since hostile peers use one condition for many. The first rule took the oldest whose fee or price was right. It accused one node in 3,000 seeds:
a bundle whose Reject a broken link had swallowed still seemed to wait, and a later forward was put on its lane's cap. A forward never outlives its source, so the deadline now decides between them.

## What it checks that it could not before

Open flights are in the witness's record, so they survive a crash. It fails a node that sends a Prepare twice, that leaves an unanswered flight out of an `Open`, or that spends an overdue flight's credit.
A Fulfill that is heard again after a crash counts once, where it used to raise the bound on `owed` each time. The audit's excuse for replays is gone, and each honest lane's drift must equal its lost flights.

`Forget` follows a late Fulfill too, so it now proves a count only if the Fulfill was surely in time. 10,000 seeds with the new acts showed five more ways in which the witness was wrong:

| Seed | It took | But |
|---|---|---|
| 605 | A Reject as proof that nothing was earned | A broken link had swallowed the Fulfill, and the hostile peer had it forgotten before it asked |
| 183 | The same | That Reject answered a question about the id, which the hostile peer had asked before it used the id again |
| 1604 | A Fulfill as valid | `garbage` had flipped a bit of one condition, of which the witness kept only the first 8 bytes |
| 7144 | A Fulfill upstream as proof that one flight was counted | It was that flight's twin. With twins, only `Forget` now proves a count |
| 8730 | A copy that is marked `resent` for a mere question | A crash had kept the first from leaving, and a peer that posed as the previous release fulfilled the copy |

## An act that was dropped

`disown` sent an empty `Open` after each volley. A connection may have only one last page, so it only closed its own links, and gained nothing. `squeeze` already disowns its bundles, since its own node never names them.
