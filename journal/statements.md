# Statements, screening and income

A remittance company needs statements with running balances, a way to hold what arrives, and its income for a period.
None of these may slow a forward or a plain payment. [Statements and income](../docs/guides/statements.md) and
[Screening](../docs/guides/screening.md) say what was built. The options below were weighed by reasoning, and only the chosen ones were measured.

## Running balances

| Option | Cost | Why not |
|---|---|---|
| Add up an account's rows when asked | Nothing to write | A month's opening balance reads every earlier row, and ILP packets have no rows |
| Keep sums in the index | Decoding each row as it is added | Rows would change length, and event cursors are their offsets |
| A row for each account and day | One more row for each active account | With a million occasional customers it doubles the history |
| **Each row carries its change and the balance after it** | Three map lookups and about 14 bytes | |

The balance in a row leaves out what pending payments have sent. Otherwise payments that overlap would not add up line by line.
Packets are the difference between two rows' balances, so a crash can make their date later but cannot lose them.

## Finding a date

An index by account and day needs a name for each, and a search over idle days. Instead each row is now dated by when it was written,
so the file is in order and can be bisected. Its salted checksums show where a row begins. An account's last row before that place is
sought from both ends by turns: back from its newest row, which is quick for a quiet account, and forward through everyone's rows,
which is quick for a busy one. A search by state or text reads the account's rows in the period, 50,000 to a request.

The price is that a clock which was far ahead leaves rows out of order, and can move a period's bounds. A statement still adds up.

## Measured

`cargo run --release -p tallow-server --example statements -- DIR 10000000` spreads ten million payments over a year, and reads a month
as JSON, in pages of 10,000. It times the index with a warm page cache, without HTTP.

| The account's lines in the month | First page | All pages |
|---|---|---|
| 41 | 1 to 3 ms | The same |
| 8,335 | 27 to 30 ms | The same |
| 416,721 | 16 ms | 650 to 690 ms |

So 100 ms is met up to about 25,000 lines in a month, and for any first page. On cores that were shared with other work, the 8,335 lines took up to 310 ms.

With 999,990 accounts (`large_node accounts 999990`), `GET /v1/books` took 27 ms and `tallow books` 106 ms, of which the node and the command each used 10 ms of CPU.
That is one reading of each, on a crowded machine, where a payment took up to 90 ms.

Timings of a payment's cost on that machine varied by half, so instructions were counted instead: callgrind on `tallow sim scenarios/one-node.toml`
with 49,000 payments, before and after all of this work.

| For each call | Before | After |
|---|---|---|
| Admitting and forwarding a bundle | 7,949 | 7,953 |
| Taking an answer | 26,618 | 26,736 |
| Accepting a payment | 567,475 | 567,703 |
| Ending it | 5,838 | 6,561 |
| Receiving it | 289,881 | 289,998 |

The large counts include a first key agreement and route search for most payments. A sender pays about 1,100 more instructions a payment, and a relay about 120.

## Other choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When attempts are logged | From the first that fails, with repeats counted | All of them | A payment that succeeds at once stores one more byte, and allocates nothing |
| How a sender learns that a maker is at a limit | Each ladder says what limits its room | Sending a bundle to be refused | The sender never sends what a ladder cannot take, so it never heard the maker's reason |
| What a cancelled payment is | `failed`, with `cancelled` set | A state of its own | Programs, refunds and payroll retries already know that `failed` means that nothing arrived |
| Where held money is | In the account's counters, less a sum of open reviews | In another account | The record of a Fulfill stays as it is, and ceilings and the books count it without change |
| When a held receipt is shown | Once it is released | At once, with a flag | A shop that knows nothing of screening would ship on `payment_received` |
| Who pays a return | The node's own account | The customer's | A freeze, a fee or a closure must not touch it, and a failed try must give the customer nothing |
| How income is kept | Running totals in each lane, stored each quarter of an hour | A row for each fee | A forward adds to a lane that it already has at hand |
| What a loss is | What a peer has captured beyond its due | Also payments that are written off | A written-off payment costs the node only when the peer claims it, so it would count twice |
| How an exact amount goes in pieces | One after another, each at most half of what is needed | Stripes | The last piece must know what has arrived, and is never a crumb |

No review sees a swap, so its price must be no gift. A screened account's swap goes only at a trusted or confirmed price. Within `quote_band_ppm` it can still gain that much unreviewed.

## What went wrong first

- A relay can cut the receiver's total from a Fulfill. The next piece of an exact amount would then have been too large, at the payer's cost.
  It now starts where the last known total ended, so the receiver refuses it and repeats the total.
- An account that collects its own fees had its fee's row before its payment's, with a balance that already counted both.
- Packets since an upgrade stood before the first release's rows, and showed an overdraft that never was.
- A hub told its operator that a deposit was credited while screening held it. The node's report now lists the lines that it holds.
