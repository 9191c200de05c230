# One way to post money

Balances changed at 15 places in 10 files, and each had to remember the ceiling, screening, the history's row and the maker's position. Equity was whatever
was left, so the balance sheet could not fail to add up. The hub asserted conservation, and the node did not. Of 100 sampled bug pages, 13 came from one fact
about money or a payment that was kept in several places (model-labelled). [The manual](../docs/internals/funding.md#postings) has the result.

## What the stored equity is held against

| Option | Why not, or why |
|---|---|
| Make the postings the only count of everything: lanes, the outbox, the statement | Least state, but both sides of a posting move together, so the sum is zero whatever the amount. Nothing would be checked |
| Compare with `tallow books` | It uses the hub's reported balance, so a hub could halt its nodes. It also leaves out overdrafts and stranded holds |
| Post whatever a part's total is seen to have changed by | No call site could be wrong, and none would be checked |
| **Keep each part's own count, and hold one sum for each side to it** | Chosen. A posting that is missing, doubled or wrong differs from its part |

The postings move customers' balances themselves, and those fields are private. A lane's counters stay with `books`, because a write-off and a hub's report
change them together with other counters. They are guarded by the assertion, and not by privacy.

## When

Once a second, with the audit of unbacked balances, would have needed no running totals. But the wrong books would be durable by then, and the node would halt again at
every start. So the check comes before each commit. It costs a few lookups for each method, for which the lanes and the reviews gained a running total each. Its time was not measured.

## What went wrong

- **Both sides can agree and still be wrong.** A credit of the wrong amount, or a deposit that goes to the equity in place of its customer, balances. So each cause carries its row, and the posting must fit that.
  A bundle is held to the receipt that was written for it. A charge has no row yet, so only the simulator's recount of pending payments catches its amount.
- **A hub could have reached the assertion.** A line that returns a payout which is still pending took it out of the outbox with no posting. If the payout was parked, it left the journal and stayed in memory.
  Both were found by reading. `funding/tests/lying_hub.rs` forges lines beside restarts and rollbacks: 30,000 seeds pass, and without the fix it fails within its first 300.
- **The random world reached 19 of the 32 postings.** It had no payouts between nodes, screened deposits, capital, reversals or write-offs. With the script `counter` it reaches 31.
- **New records change every seed's run.** Seed 4006 of the short scenarios then met the open bugs of repeats after two crashes of all nodes, twice, and passed again after other changes. With other seeds that scenario
  breaks the fee in 2 of 120 runs of 0873548. The seed was left as it is.

## Faults

`tests/broken-rules/postings.py` gives each posting an amount that is a billionth too large, and then the wrong side. All 84 faults in the 42 postings fail an assertion.
For 38 that is in a world, within the first three seeds that reach them. One other needs a hub that lies, and two need books of an earlier release, so tests of the engine catch those. A script catches an operator's claim.

A credit, a fee or a reversal that is left out altogether, row and all, unbalances nothing. Only the world's model of balances can see that.

## Parts of payments

A receiver listed 19,801 of 50,000 as `complete`, because a closed receipt had no other state.

- **Whether it fell short** needs no new word from the sender. A receipt is whole if its last piece closed it, and short if anything else did. So it is right for senders of 0873548 too.
- **How much was meant** is sent only in pieces that do not already say it, so a payment of one bundle has the same bytes as before.
  It is shown in the receiver's method, at the rate so far. The sender's amount is in a currency that the receiver does not know, and its minimum may be next to nothing.
- A payment that 0873548 began does not get the new frame. A bundle that is sealed again must have the same bytes, since its sequence is its IV.
- The two new fields are left out when empty. At first they were not, and the checker saw old events change across an upgrade.
- Left: receipts that an earlier release closed stay `complete`, and STREAM has no frame in which an outside sender could say.

## A hub's figures

- **The statement** ends with the sums of the holds' counters, read in one request with the last line's number. A line for each order on a hold would have made the hub store every top-up for ever.
  Reading balances and holds with the old requests would not add up while payments go on.
- **Deposits for customers** are counted by following the operator's statement, which also puts right what earlier releases booked. To change the stored `deposited` would have changed what
  nodes are told, and a maker that began on the first release uses that to tell its own money.
