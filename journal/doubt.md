# Silence and sums settle no single packet

## Packets to outside receivers

Seven ways were found to pay an outside receiver twice, or to lose its Fulfill, with nobody lying. Most read a missing
answer or an unchanged total as "did not arrive". [The reference](../docs/reference/interledger.md#when-an-answer-is-lost) has the rule that replaced that.

Two weaker rules were rejected on paper.

- **Believe a total that is exactly as it was.** A receiver that takes a first packet and restarts says zero both times. One that is slow says it too, and books the packet later.
- **Ask the last node whether its client had the packet.** It forgets a packet once it has paid for it, so "none is owed" is also what it says after a Fulfill that was lost further on.

The cost is that a packet which is lost inside the mesh now waits for the operator too, unless the receiver is a Tallow node's own.

| Random worlds 1 to 350 | Before | After |
|---|---|---|
| Outside payments that completed | 621 | 582 |
| Doubts that the operator wrote off | 37 | 61 |
| Doubts that the operator charged | 37 | 56 |

These worlds aim their faults at packets. The second run also has receivers that restart or book late, so not all of the difference is the rule's.
One upgrade run of the checker, with 58 faults in 30 s, left 1 of 59 such payments to the operator.

A first hop's late word that a packet never reached it would be proof enough. The node does not use that yet.

## Overdue flights

A hub shows what a peer has taken, and not for which flights. So only a Fulfill makes one lost, and a write-off ends none.
A closing must end them. Each source then keeps reserved all that its own flights could explain, so those sums can add up to more than the loss.
That is why they are shown as `unanswered`, apart from `lost`.
