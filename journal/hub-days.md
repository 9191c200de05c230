# A hub's day

## The problem

At 0873548 a hub could not be tied to its bank. Members were bare keys. A bank's reference came back as 16 hashed bytes. A withdrawal was `paid` at once, could not
fail, and was in no list. No statement had a period or a signature, and one showed 5,000 in and 89,000 out beside a balance of 104,245.76, since it left out holds.

## Withdrawals

| Option | Why not, or why |
|---|---|
| The node keeps a payout `pending` until the hub's operator confirms it | Programs wait for `paid`, and one pending payout holds up its customer's next. Operators who confirm nothing would stop both |
| **It is `paid` at once, and a failure comes back as a line** | A payout that its payee sends back already goes from `paid` to `returned`, so nodes and their programs know the way. A node of 0873548 takes the line for its own capital |

The pending ones are rows of the history, and memory has only runs of their numbers. A list in memory would grow without end at a hub whose operator never confirms, and a limit on it
would then stop withdrawals.

## The close

| Option | Why not, or why |
|---|---|
| Work a statement out from the lines' times | Orders on holds leave no lines, and a clock can go back |
| Copy and sign every account at the close | One long round, and a row each day for each member however idle |
| **Copy an account just before its first change after the close, and sign on request** | The close only adds up the totals. Ed25519 signs the same bytes the same way, so a statement never differs |

One signature over a whole day would have the hub read all of its lines for each request. So each page is signed, with the totals and its number.

A member gets no proof that the operator's total includes its balance. That needs a tree of sums over all accounts at the close, which is the work that this design avoids.

## What it costs

One run of `examples/hub_day.rs`, with the tests' build on a machine with a load of 100, so only the proportions count. Milliseconds:

| | 100 members | 10,000 |
|---|---|---|
| The close | 11 | 32 |
| A deposit for each member, before the close and just after it | 53, 50 | 394, 424 |
| All pages of members | 0.3 | 374 |
| All pages of as many pending withdrawals | 0.2 | 800 |
| A statement of as many lines, fetched and verified | 0.4 | 804 |
