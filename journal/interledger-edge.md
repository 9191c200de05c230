# The Interledger edge: recording what it used to guess

Fourteen open bugs lay where the mesh meets plain Interledger. Their pages called several of them unfixable. Most had one cause:
the node read a meaning into something that does not carry it, such as a Reject's code, a repeated packet or a grown total.

## Which packets are listed as unpaid

A client's R00, T00 or F05 listed its packet. Any stranger's receiver can make a working connector say R00, so 21,000 free packets shut
a connector to a whole lane.

| Option | Result |
|---|---|
| Each relay limits each upstream lane | The script held, but one relay further 6,000 packets shut out 20 of 20 honest ones |
| **Only silence, a broken answer or a wrong preimage lists a packet** | Chosen. A stranger cannot make a working connector silent |

A trial told a 5xx from a client's T00 by the Reject's message. The server now sends `Request::BrokenAnswer`. The cost is that a connector which says R00 and did deliver is
reimbursed only while the node remembers the packet, for about 45 s, and is not listed. The sender's own count of R00s stays, since a last node of 0873548 still lists them.

## Copies of one packet

A relay could unmark a packet and add a larger copy, which took the reimbursement and left the real packet listed. Unmarked copies now share a row, and a marked
packet is refused beside them.

The trial kept one id for the row. That has two faults: an operator who had checked 40 could pay 80, and the credit's key would be used twice. So the sum takes a new id,
and the old row is emptied. Copies lost in an outage can come from several lanes, so a row keeps a list of them. A list of at most one has the bytes of the option that it replaced.

## A last node of 4724764

It pays only a reimbursement in the clear, which a relay can keep: one kept 200 of 200. Two open bugs and nine scripts were about that. Refusing its link is not enough, since it can lie past a relay,
so an outside payment reads its announcement. The clear form went, with the week in which an upgraded node believed senders.

A slip on the way: giving the sender's key its proper type added a length byte to the frame. All 432 Rust tests passed, since both ends changed. The Python peers caught it.

## How much too much an invoice takes

A packet that was declined and came again was taken, up to a tenth over. A sender that ignores the limit overpaid so, and so did a Tallow payer while the price improved: 9 invoices of 10, by up to 0.10 in 50.

| Option | Result |
|---|---|
| No surplus | A payer in cents cannot pay most amounts in KES |
| 0.02 in every asset | The same, unless each shop sets it. A cent is 1.25 KES |
| A share of the invoice | Not built. It must refuse 0.05% of 99.95 USD, and take 0.12% of 1,000 KES |
| Two cents' worth at a maker's price | Not built. A shop's node often has no price, and a stranger's could not be trusted with it |
| **A table of small change by currency code, and `interledger.overpay`** | Chosen. It is right to a power of ten, and will need an edit when a currency falls that far |

With `ilp-protocol-stream` in cents behind a real `ilp-connector`, 0873548 finished 1 of 5 invoices in KES. It refused any last packet whose minimum was over the rest. Now all 5 finish.

A Tallow payer names the rest that it aimed at, and is credited just that. The aim is journalled, since a packet that is sent again must have the same bytes. Two guesses stay, as neither moves money
beyond dust: a sender that keeps leaving a crumb is at last taken, and a payer of 0873548 has its exact share recognised by its minimum.

## A flat fee

The last packet was sized by a smaller probe, whose rate counts the fee more than once, so a bill of 95 got 95.22. The design was to bisect. That was not needed: the line between a short reply and a sufficient one is exact
behind a flat fee. What lacked was a probe of any last packet that is larger than its sample, at most 8 times. A short packet now also teaches its rate whenever the one before was enough.

## A hop that spoils the probe

Beyond the mesh only a probe shows the rate, so a connector that passed on a fiftieth of each packet took 500 for a payment of 10. The payment now goes as if its `amount` were a ninth over the confirmed price,
plus 50 times small change. One limit in one place serves the probe, the estimate and each packet's minimum.

A tighter share would refuse honest connectors, which announce no fees: the tests have one that keeps 8.7%, and one that keeps 0.30 of a bill of 0.25. With no price for the receiver's asset, `amount` is still the only limit.

## Whose money a total shows

After a lost answer, growth of the receiver's total counted as the packet. Growth of over 5% too much was doubted, but a shop with one price has payers who bring the very same.

A stream id of the payment's own would keep totals apart, but `ilp-protocol-stream` allows few, and Tallow's receiver reports only stream 1. So details that a caller gives count as shared unless it says `sole_payer`.
Those from a pointer are fresh. The cost is an `abandoned` payment where there was usually a right guess.

## Two leads

- **A drained node kept a payment to its own full account pending.** Its closing waited with those that cross a link. It now goes.
- **An exact payment failed at just its quoted cost,** in 15 of 191 random tries. The quote is for one bundle, which is rounded once, and STREAM rounds each packet. A first fix only explained the failure.
  Now a quote that may go in pieces allows for each packet's rounding, by at most a millionth.

## Limits that stay

A reimbursement goes at the price of the day, since the old one would be a free option. One at an unconfirmed price waits. A receiver that takes a packet and reports less contradicts itself, so the payment shows
both `delivered` and `reported`. Each has a script that expects the bounded outcome.
