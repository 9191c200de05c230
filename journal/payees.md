# Payees, checks and statuses

**Problem.** A remittance firm must confirm a payee before it takes money, and show afterwards that the payee was paid. Tallow stopped at "the account is credited".

## Decisions

| Question | Chosen | Turned down |
|---|---|---|
| Where does money wait to be paid out? | In a review. One record then decides between take, cancel and return, and no posting is new | A table of its own, which would need its own books, statements and restore |
| How does a backend answer a check? | The asker is told to come back, and asks again after 25 ms, 50 ms, and so on. The backend long-polls | Holding the packet: a slow backend would take places on every lane on the way, and look like a stalling hop. A webhook: the node would call out for each stranger's question |
| What does the receiver keep of a status that has not been acknowledged? | The payment's id and a date. The status is read and signed when it leaves, so a later one replaces an earlier | A queue of signed statuses: three signatures and three notes for each remittance |
| What is signed? | Ten fields as text, as JSON shows them | The stored encoding, which an outsider cannot rebuild |
| What limits the harvest of names? | 50 checks a second for each lane, and 4 more for each remittance. One word, initials, or a padded list of names is never `close` | A limit for each sender, whose keys cost nothing |
| Can a sender cancel what screening holds? | No. It could otherwise take back what the operator must freeze | |
| How is a payment's route stored? | Times as differences, and methods only where they change: about 14 bytes, and 17 for each relay | The layout of refused tries, with full dates and methods |

## What failed

- To save a record, a status that changed within a second kept its journalled date, but not its date in memory. The world's replay check stopped 48 of 140 seeds.
- A note's answer is an F99, so each quote's check showed among the node's rejects. Answers are no longer counted.
- The check for a repeated payment took two payees at one firm's address for the same receiver.
