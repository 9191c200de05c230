# A record of each packet that a client is given

Giving a packet to an ILP client cannot be undone, and used to leave no record. Four memories guessed at it: ids lately handed over, Fulfills that waited for
their bundles, the last 16,384 packets paid, and the peer's `resent` flag. Each fault added a case, and some twenty ways remained to pay twice or not at all.

**The last node now commits a record before a client sees a packet with money** (`switch/handed.rs`). It has the account, the amount, the price and where the packet came from.

- A start brings the flight back from it, so a Fulfill before the expiry counts both sides at the first price. Nothing is given again.
- A Fulfill removes it in the same commit. A Reject waits until the record says so, or a restart could charge for what was rejected.
- A packet with no clear answer stays listed until it is reimbursed, or the operator pays or dismisses it. The list is
  [on disk](bugs/full-unpaid-list-drops-debts.md), so it drops nothing.

**A reimbursement is paid only against that record** (`switch/owed.rs`): to that account, and up to that amount in all. So it is safe to repeat, and the sender
offers it in every case until the last node takes or refuses it.

## Choices

- A reimbursement does not end a flight that is still open, but waits for it. Otherwise a relay could make a client's Fulfill worthless with a crumb.
- It is converted at the price of the day, not the recorded one. A record may be weeks old, and an old price would be a free option for a customer who
  pays its own client. What is lacking stays listed.
- Its preimage comes from the two end nodes' exchange keys. The field that carried the preimage carries the sender's key, so relays need no upgrade.
  An [old last node](bugs/old-last-node-refuses-reimbursement.md) is sent the preimage.
- Only the last node can refuse one for good, and proves that it did. Otherwise a relay could end the offers, and the sender's node would keep the money.
- Only packets marked `Once` are known by their condition. A client may send one condition many times, as a ping does, and pays for each.
- Paid packets are remembered only in memory. Only a dishonest relay sends one again, and it pays for each copy.

## In the simulator

Seeds 1 to 30,000 of [the edge's runs](../docs/internals/testing.md#the-random-world) were clean at the first try. So five rules were taken out in turn, and 3,000 seeds run without each.

| Without | Seeds that failed |
|---|---|
| The refusal of a packet that is on record or re-sent | 72 |
| R00 for any Reject of a repeat | 110 |
| A repeat's first deadline | 2 |
| The list of unpaid packets | 1,222 |
| The note that a reimbursement was paid | 979 |

The runs do not build against 4724764, which has no list. They have no conversion, standby, wrong clock or dishonest node.

## Costs

Each packet with money for a client waits for one more commit, and so does a client's Reject of one. That is not measured. Relays write nothing new.
