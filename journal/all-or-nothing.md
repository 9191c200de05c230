# All or nothing, and firm quotes

## The problem

Tried as a remittance firm would use it, 0873548 could promise neither an amount nor a whole delivery. The network was a sender, three relays with holds of 1,000 USD, a maker and a receiver.

| Trial | Result |
|---|---|
| A quote of 3,570.55 MXN, paid 121 s and 0.5% later | 3,552.78 arrived |
| 438 USD in the mode `whole` | Refused as too large |
| 50,000 USD in the mode `auto`, with the maker paused after 3 s | The payee was left with 19,801.55 USD's worth |

## Two ways to deliver all or nothing

**Hold the Fulfills** until every piece is in, for up to a second, and then fulfil or reject them all. Or **settle each piece at once**, keep them apart at the receiver, and send them back if the rest does not come.
The first was not built. Its column follows from the caps, and from one volley in the simulator, which is what it would send.

| On three lanes of 1,000 | Hold the Fulfills | Settle and return |
|---|---|---|
| Largest payment | 1,312 USD: seven eighths of three caps | No limit |
| Hold that each lane needs for 50,000, and so a peer's bound | 38,095 USD | 1,000 USD |
| Time for 1,200 USD, on links of 10 to 20 ms | One volley: 296 to 307 ms | The same |
| Cost when it fails | Nothing | Two spreads and their fees: 189 USD over four returns of more than 74,000 in all, about 0.25% |
| A sender that leaves one piece out | Fills every cap on the way for a second, for nothing, and can repeat that | Pays for what it sent |
| The receiver's option on the maker | A second of drift: 0.1 to 0.4 basis points at a yearly volatility of 10% to 60%, against a spread of 10 | None |
| A hostile receiver | Gets nothing of a payment that fails | Keeps the pieces |

The option on the maker had been the main objection to holding, and it is worth next to nothing. What decides is size: holding covers only payments between 438 and 1,312 USD, so returns are needed anyway, and they also serve a payee who turns money down.
Two mechanisms would save 0.25% of the few payments in that range that fail.

## The rules

Rules 1 to 5 are those of a firm quote. It is journalled, reserves a *cover* of the operator's budget, and is paid as an exact atomic payment at a confirmed price. Losses count from the best result.

6. Pieces name the total, and go only to a receiver that has announced that it knows them.
7. It keeps them in no customer's balance. One commit either credits the total or begins a return.
8. A return goes to the sending node alone, spends only the pieces, and brings the minimum that the sender names.
9. The sender shows `returning` only on the receiver's word. One commit restores the customer.
10. The cover stays reserved for as long as it may be used, and at most a day.
11. A receiver that keeps the pieces has what any receiver has, and the payment shows how much.

Rules 14 to 16 are those of statuses: `take` is journalled before anything is handed over, a cancellation is granted only before it, and statuses are numbered and journalled before they leave.

## The model

`tests/models/returns.py` tries every order of two pieces, crashes within each step, repeats, and a liar at either end. Its five worlds have 70,915 states, and it catches each of 21 faults.
Five of those faults are the design as it was first written. They came up while the model was written, and it confirms each.

| First written | What breaks | Now |
|---|---|---|
| The minimum is what was sent, less the cover | Of 50,000 with a cover of 1,500, a part of 1,000 need bring nothing | The cover is a share of what was sent |
| With no budget there is no cover | The minimum is all that was sent, which no route brings | 3% less |
| The customer may accept less, and gets that plus the cover and its fee | A receiver in league returns a cent, and the operator pays the cover and the fee | Both are in proportion to what came back |
| A later return gives back what arrives | Any sum passes the payer's screening | Never more than was paid |
| The sender names its minimum whenever it is asked | A payment that is pending names too little, and the rest can never bring enough | Only once it has ended |

## Other choices

| Choice | Instead of | Why |
|---|---|---|
| Pieces wait in the account `_node` | A new side of the books | Returns of reviews already spend from it, so flights, claims and sheets needed no change |
| A ticket, which is the payment's key under a pad | An index from ids to keys | It costs no row, and proves who the receiver is |
| The closing is sealed with the payment's secret | A signature | Only the sender acts on it. It proves nothing to a third party |
| Pieces carry a timeout | A date that the receiver limits | No wrong clock can refuse a payment |
| Each piece checks its invoice | The first locks it | Dust could keep an invoice from being paid for an hour. The loser of a race gets a return |
| The whole budget is set aside from the equity | Each cover | A quote need not add up the lanes |
| A second cover is reserved whenever there is room | When the first has proved too small | One record and no retry. It is held only while the payment is pending |
| A firm quote's relays may take 1% more than was quoted | No limit | A dear relay would get the cover whenever the cheap ones were full |

## Firm quotes were three times slower

Exact amounts went one piece after another, and the first version left that so. On loopback it did not show, since top-ups set the pace there.
These are three seeds of the simulator, with every link, mirror and hub 10 to 20 ms away.

| USD | `auto` | `atomic` | Firm, one piece at a time | Firm, in stripes |
|---|---|---|---|---|
| 1,200 | 0.30 to 0.31 s | 0.30 to 0.31 s | 1.12 to 1.18 s | 0.30 to 0.31 s |
| 5,000 | 1.18 to 1.42 s | 1.19 to 1.43 s | 3.72 to 3.79 s | 1.40 to 1.73 s |
| 50,000 | 12.2 to 12.7 s | 12.4 to 12.6 s | 34.2 to 34.3 s | 12.7 to 13.0 s |

The 34 s were past the default timeout, so a payment that was going well would have come back at the operator's cost. An atomic payment's timeout now counts from its last piece.

## What plain payments pay for it

`valgrind --tool=cachegrind` counted the instructions of `tallow sim scenarios/one-sender.toml` for 4 s at 4,000 payments a second, in `release` builds. That is the whole network and the simulator, and one run each, since a run replays exactly.

| Build | Instructions | More for each payment, over all nodes |
|---|---|---|
| With notes and origins only | 21,326 million | |
| With atomic payments and firm quotes | 21,388 million | 3,900 |
| Without a look at their timers while there are none | 21,375 million | 3,000 |

That is 0.23%, or 1.4% of what the engine's own functions take. A plain payment sends no more bytes and makes no more records. Its rows are a few bytes longer.

## An independent test

It used the manual and real processes: a sender and a receiver with standbys, a maker and a hub. In each run of 60 s, twelve clients sent firm and atomic remittances of 2 to 1,500 USD and cancelled two in five, while two clerks raced for each.
Either end was killed, paused or taken over, the maker killed, stopped or paused, the hub killed, and accounts frozen. Two runs before the fixes and two after made 3,622 payments: 1,285 were paid out or credited, 476 came back, and 1,861 failed and cost nothing.

| Promise | Verdict |
|---|---|
| No payee sees a part, nothing is both paid out and returned, and no status goes backwards | Held under those faults |
| A firm quote pays once, and just its sums | Held. But if the account's fee was removed meanwhile, the payment showed no fee. A quote now keeps its collector |
| Balances, statements, fees, `income` and the books agree, and every reserve is freed | Held, to the last decimal |
| An account that is closed, filled or screened midway, a voided invoice, or a market that runs away | All or nothing each time |
| Other customers' tokens, repeats with other fields, odd decimals, and names in CSV and the terminal | Held |
| Relays and receivers of 0873548 | Held. A large firm quote was refused with the wrong cause, which is mended |
| A restore at the receiver, and a payout that is recorded | **Broken,** and [mended](payees.md#what-an-independent-test-found) |
| A `covered` payment comes back whole | **Broken:** one without a payee said so after its cover had ended, and 19.96 of 20.00 came back. It no longer says so |
| A return that cannot go is listed | **Broken** for an abandoned payment that was charged for more than had arrived. It is now listed once the receiver asks for its minimum |

## Who pays for a cancellation

A customer could use up the budget for nothing, by cancelling large payments: each cost the operator 0.22% of what had left.

| Option | |
|---|---|
| **The account bears it, unless the operator says `cover`** | Chosen. The margin or subsidy of a firm quote is undone too, so the operator ends at zero |
| The token decides | A backend that cancels with the operator's token would be as open as before |
| No cancellation is ever covered | Some firms owe a full refund of what is cancelled in time |
| An account's losses count as its share of the budget | It would also bound a receiver in league with a customer. But a firm with one account could use only half its budget, and would never get `budget_low` |

The sender records the waiver before it asks. The receiver's word `cancelled` would not do, since a liar could then take a customer's cover.

## What is left

- Each payment checks the makers' room by itself. Several large ones that begin together can all fall short, and each then costs a round trip.
- A return states its minimum, so a relay or maker on its way can take up to the cover. The budget bounds that.
- A customer whose receiver returns all that it is sent can use [half the budget](bugs/returns-drain-the-cover-budget.md).
