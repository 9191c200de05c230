# Open Payments

Rafiki pays only Open Payments incoming payments, so nobody on it could pay a Tallow account. What Tallow sent it by SPSP landed in an account of
which its wallet is not told. [The guide](../docs/guides/open-payments.md) says what works now. No choice here was decided by a benchmark, and what a
flood of these requests costs payments has not been measured.

## Where an unpaid incoming payment is kept

Anyone may open one, and the history keeps each row for good.

| Option | A flood can | Outlives a restart |
|---|---|---|
| A row each, from the allowance for dust | Write 86,400 rows a day, and shut out honest payers | Yes |
| A bounded table in the checkpoint | Fill it, and so evict or shut out honest payers | Yes |
| A bounded table in memory | The same | No |
| **Sealed into its URL and its ILP address** | Write nothing | Yes |

Rafiki keeps a receiver's URL in a column of 255 characters, which leaves about 80 bytes for metadata. One with more is stored, from an allowance
of its own: at most 1,440 unpaid rows a day, and 100 at each start. A flood from many addresses can use that up, and then only long metadata is refused.

## Other choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who may read one | Whoever has its URL, without the metadata | Only its opener | A payer's Rafiki reads, with `read-all`, what a shop's software opened |
| Where a stranger's text goes | `opened_by` | The invoice's `reference` | A stranger could raise `invoice_paid` for "order 1042" with a cent |
| Signatures | `sfv` for the headers, and `aws-lc-rs` | `httpsig` 0.0.26 | By its source, it writes `created` before `keyid` when it verifies. The official client signs them the other way round |
| Tokens | Sealed, and bound to the client's key | Stored | Anyone may ask for one |
| The last packet's excess | The account gets it, up to a tenth of the invoice | Rejecting it, or the node keeping it | A cent is 1.25 KES, so a payer in cents cannot hit most amounts |
| What a pointer is asked first | JSON | SPSP | Rafiki answers both. A server that takes only SPSP's type is asked twice |
| An exact amount outside | A probe, and a last packet that must bring all that is left | The node's own quote | The quote ends where the payment leaves the mesh |

Invoices used to take one whole payment, so that no stranger's tiny part could spoil the real payer's amount. STREAM needs parts. Only someone who has
the invoice's id can send one, only to a public account, and a payer by URL pays what is then due.

## What went wrong first

- `@interledger/pay` delivered 999.999999996 of 1,000 KES and timed out. The rest was worth under a billionth of a dollar, which fees round to nothing.
  The receiver now declines a packet that would leave such a crumb, and the sender's next is a little larger.
- A payment through the sender's own connector failed on that account's `largest_packet`. Only an F08 from further away made packets shrink.
- 7.77 USD did not pay 7.77 USD. It went in four packets of 1.9425, and Rafiki rounds each down. Packets in the receiver's own asset are now whole units.
- The node first named itself only by its key. With the schemas of August 2025, Rafiki refuses that, so it now tries a URL next.

## A real Rafiki

Rafiki 884c4bc, with its code unmodified, ran on Node 24, PostgreSQL 18 and Redis 8, with its accounts in PostgreSQL and its telemetry off. Its schemas were those in
`@interledger/open-payments` 7.4.0. All was on loopback, with TLS proxies before both sides. Its wallet counted USD in cents, and its peer was a Tallow
account in USD with packets of at most 2. The shop was two nodes and a conversion away, at about 125 KES to the dollar.

| Rafiki pays | It sent | The shop got | Packets | The invoice |
|---|---|---|---|---|
| An invoice's URL | 8.01 USD | 1,000 KES | 5 | `paid` |
| Another | 0.61 USD | 75.37 KES | 1 | `paid` |
| That one again | Nothing | | | Rafiki refuses to quote |
| The wallet address, with metadata | 4.01 USD | 500 KES | 3 | `paid` |
| The same, with 300 bytes of it | 2.41 USD | 300 KES | 2 | `paid` |
| The wallet address, with no amount and at most 10 USD | 9.91 USD | 1,237.39 KES | 5 | `open`, since Rafiki does not complete it |

| Tallow pays | It sent | Rafiki got | Packets |
|---|---|---|---|
| An incoming payment | 1,547.28 KES | 12.34 USD | 7 |
| That one again, under a new key | Nothing: it is refused | | |
| Another, with at most 5,000 KES | 46.48 KES | 0.37 USD | 1 |
| Another, with at most 7.77 USD | 7.77 USD | 7.77 USD | 4 |
| The wallet address, with `deliver` and a memo | 627.24 KES | 5 USD | 3 |
| The wallet address | 1,000 KES | 7.96 USD | 4 |
| The same | 3 USD | 3 USD | 2 |

Each of Tallow's payments raised Rafiki's `incoming_payment.completed` with that amount, and a repeat under its key gave the same payment. No process was killed in this trial.

## Reasons behind the limits

- Revocations need not outlive a restart. A token is of no use without its key, and whoever has that can get another.
- Fees would round a rest of under 0.001 to nothing. So a sender that would leave one is told to aim a little higher.
