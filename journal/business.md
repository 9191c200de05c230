# Fees, invoices and books

A remittance company could pay a payroll on Tallow, but could not charge for it, bill an exact amount, stop an account or show
that balances were backed. [Running a business](../docs/guides/business.md) says what it can do now. These were the choices.
None was decided by a benchmark, and their cost to payments has not been measured.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How the books are added up | From running sums and the lanes | Reading every account | The cost does not grow with the number of accounts |
| What counts as backing | Money at the hub, in holds and uncaptured | Also stranded money and overdrafts | Those may never come back, and the operator must not withdraw against them |
| When equity may be withdrawn | Once the hub's statement is read to its end | At any time | A hub shows a customer's deposit in its balance before the node has credited it, so it looks like equity |
| Where a freeze and a fee are kept | Beside the account's settings | In them | `PUT /accounts` resets what it leaves out, so replacing a token would have lifted a freeze |
| Whether the fee is inside the amount | Inside | On top | `amount` has always been all that the account pays |
| When the fee is taken | At the payment's end, from what was reserved | At its start, with a refund on failure | One record moves it, and a failed payment leaves no trace in the operator's account |
| How an amount is made exact | The sender finds the least that suffices, and the receiver credits no more than was asked | The sender alone | A billionth of a dollar is over a hundred billionths of a shilling, so most amounts cannot be hit |
| How an invoice is paid | By one whole payment | In parts | A stranger's tiny part would make the real payer's exact amount an overpayment |
| Where invoices and quotes live | Invoices in the history, and quotes in their own sealed ids | In memory | Customers can make any number of them |
| A payment's id | The key of its receipt | A number that the sender picks | Both ends can compute it, no sender can reuse another's, and it needs no index |
| How a refund or a row is tried again | Under the next of a series of keys, once the last has failed | A record of what was refunded | Failure is final, so the keys alone keep it to one payment |

## What went wrong first

- The search for an exact amount began by pricing the most that may be sent. A generous limit was beyond the maker's position
  limit, so a small payment failed. It now prices smaller samples until one fits.
- A change first waited for its record to commit. With the mirrors down it then never reached the engine, though such a change
  used to apply once they were back. The record now goes into the same queue, just ahead of the change.
- Those records were first events too, which would have sent existing webhooks one for every account that is opened. They are only listed now.

## The random days at the second release

`trading.rs` was ported to commit 4724764, without the fields that it lacks, and all 64 days failed there. Most stopped at a receipt with no return address, which had no way out.
With those left alone, 50 still failed: 45 at a refund, and 5 at the release of a review whose return had begun.
