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

## Cost

`one-eighth.toml` was cut to 117 nodes and 8 s, on 10 cores of a busy machine. A remittance's latency includes its check and its quote.

| Traffic | Packets a second | Complete | p50 | p99 | CPU of the mesh for a payment |
|---|---|---|---|---|---|
| Plain | 30,000 | 100% | 49 ms | 110 ms | 2,209 µs |
| Plain | 100,000 | 100% | 45 ms | 88 ms | 833 µs |
| Plain | 340,000 | 100% | 58 ms | 168 ms | 405 µs |
| Plain | 440,000 | 99.65% | 86 ms | 315 ms | 312 µs |
| Remittances | 15,000 | 100% | 121 ms | 328 ms | 5,420 µs |
| Remittances | 48,000 | 100% | 118 ms | 279 ms | 2,647 µs |
| Remittances | 80,000 | 100% | 311 ms | 2,015 ms | 1,878 µs |
| Remittances | 110,000 | 100% | 373 ms | 3,342 ms | 1,357 µs |

**The goal, 70% of the highest passing rate, is missed.** No rate met the scenario's p99 of 250 ms. Two runs at 30,000 had a p99 of 2.4 s, which is not explained.
The profile is flat, and led by the kernel's wake-ups. A remittance crosses the mesh three times, and takes three HTTP requests of its own, each with a commit.

### Batches, and a cushion

On a busier machine, 40,000 packets a second had a p50 of 3.2 s, mostly at the busiest senders. The simulator, once it could send remittances, showed that 3 to 7% of firm payments were refused with F04:
an exact bundle has no room for a price to move. That was taken for the cause, which was a wrong guess. With batches and no cushion the p50 was 141 ms.

| Change | Gain |
|---|---|
| Quotes, takes and payouts go in batches. A quote is made in the round that brings its check's answer, and that answer waits for no commit | p99 from 10.6 s to 381 ms at 40,000, in one drill each. The three were not timed apart |
| A firm quote's bundles aim 0.02% over | In the simulator, at 100,000 on 10 cores: refused payments from 799 to 124 of 23,503, and the p99 from 188 ms to 131 |
| The same with 0.05% | None refused, and 126 ms. Not chosen, since it gives the receiver's node a tenth of the usual margin |

These are single drills on the same 117 nodes, with a load of about 130 beside them. All but the last of the remittances completed every payment.

| Traffic | Packets a second | p99 in each run, ms | CPU of the mesh for a payment, µs |
|---|---|---|---|
| Plain | 450,000 | 199, 242 | 320 to 326 |
| Plain | 550,000; 600,000 | 249.9; 270 | 256 |
| Remittances | 70,000, while the load rose to 260 | 283, 360, 565 | 1,207 to 1,801 |
| Remittances | 80,000 | 130 | 1,129 |
| Remittances | 120,000 | 147, 410, 500 | 1,020 to 1,302 |
| Remittances | 150,000; 180,000 | 532; 385 | 1,047; 840 |
| Remittances | 240,000, with 98% complete | 1,245 | 720 |

**The goal is still missed: at best about 22%.** The profile is flat, with a quarter in the kernel and about 5% in signatures. Three crossings of the mesh cost two and a half times what one does, and two of them count in the wait.
Only a check that travels with its payment would come near 70%, and the customer could then not see the result before paying.

Plain payments at 160,000 packets a second cost 633, 648 and 647 µs before any of this work, and 689, 637 and 616 µs after it, in alternating runs.

### The floor

Counted from the code, for one that goes as a single bundle.

| | Plain | Remittance, before | Now |
|---|---|---|---|
| Crossings of the mesh, there and back | 1 | 3 | Up to 3 |
| Lines through the API | 1 | 4, and a place in a list | The same |
| Commits that something waits for, at the two ends | 3 | 7 | The same |
| Rows of history | 2 | 7 | The same |
| Searches for a route, most answered from memory | 1 | 8 | 5 |
| Prices of a whole route | 1 | About 45 | About 7 |
| Signatures made and checked | 0 | 1 for each status | The same |

By the slopes of the tables above, one more plain payment cost the mesh about 130 µs, and one more remittance about 510. Where CPU is the limit, 70% allows 186. One signature and its check would use up those extra 56.
With none, and with a note at half a payment's cost, three crossings still come to 260 µs. **So this design cannot reach 70% on a full machine, and half is its ceiling.**

| Change | Before | After |
|---|---|---|
| An exact amount is estimated once, and found from a guess in place of a bisection: µs in `plan_toward` | 63, 61, 58 | 32, 32, 34 |
| One signature for a note's statuses: µs in signatures, of which 14 are not for statuses | 150, 161, 146 | 139, 145, 129 |
| The same in drills, whose backends poll four times a second: the share of all CPU in Ed25519 | 10.4, 9.9, 11.5% | 5.7, 6.4, 5.3% |
| Both, and [cheaper names](busiest-sender.md#a-third-try): µs in the nodes' logic | 1,099, 1,086, 962 | 999, 1,026, 882 |
| That for plain payments, whose run has the same fingerprint | 444, 384, 356 | 430, 406, 369 |

These are `perf` samples of `one-eighth.toml` cut to 60 nodes, on a machine with a load of 100. The simulations ran side by side at 60,000 packets a second. The drills alternated at 80,000, and all were overloaded:
78, 81 and 94% completed before, and 84, 87 and 95% after. The highest passing rate was not measured again.

A shared signature was expected to save 60% everywhere. It saves only where a receiver decides several of one sender's remittances within 20 ms, which the simulator's backends seldom do.
It was [taken out again](bugs/shared-signature-changes-a-released-layout.md).
Batch verification was not tried, since a liar can make a signature that passes it and fails an outsider's check. The guided build now trains on remittances too, which was not timed.

Notes have no window. In an overload, checks and statuses are repeated while payments are refused, and a check that runs out of time says `unknown`.

## What failed

- To save a record, a status that changed within a second kept its journalled date, but not its date in memory. The world's replay check stopped 48 of 140 seeds.
- A note's answer is an F99, so each quote's check showed among the node's rejects. Answers are no longer counted.
- The check for a repeated payment took two payees at one firm's address for the same receiver.

## What an independent test found

[Its verdicts](all-or-nothing.md#an-independent-test) cover the whole remittance. These three were here.

| Found | Now |
|---|---|
| After the receiver's restore, what had been cancelled, returned or paid out in the lost window was `waiting` again, and a clerk could take it. The backend has no request to repeat for a cancellation, and could repeat no payout until senders could cancel again | The sender holds the receiver's own signed status, so the receiver asks for it and repeats the decision. Nobody takes a restored remittance before that answer. `paid-out` is accepted during the restore |
| `paid-out` was refused if the account had been closed or its ceiling lowered since `take`, while `returned` was accepted | It records a fact, so no term refuses it |
| Lukasz was `none` for Łukasz, and STRAUSS for Strauß | Latin letters that do not decompose are compared as ASCII |

A sender that hides a `cancelled` after such a restore can still have it paid out. That is a loss of the lost window, as a lost receipt is.
