# Pieces of a payment, side by side

**Problem.** A remittance that no single route could carry failed with F08, and was then sent again streamed, one bundle at a
time. It crossed the mesh once for each piece, so the p99 was about five times the median.

Two earlier trials disagreed on the cure. Patches on the real engine, at 300 simulated nodes with targets, gave a p99 of 459 ms, 475 with
every payment streamed serially, and 360 with payments cut in parallel by the client. At 3,000 nodes, serial pieces alone took the p99
from 26.2 s to 2.2 s. A model of the money alone put 2.7% of packets over 250 ms without stripes, against 0.22% with them, and found
that pieces which only shrink avoided its only partial payments.

## Options

| Option | Why not |
|---|---|
| Fixed ranges, each with its own offset | A Reject proves nothing, so a range stays tied to its stripe. A payment that was first tried whole could never fan out |
| Any bundle is taken while the total is under the amount | Each retry adds to what may have arrived, so an abandoned payment would keep its whole amount in doubt |
| Stripes that retry by themselves | The receiver's total may count a bundle whose Fulfill is still to come, so charges would need a tally for each stripe |
| **Volleys** | Chosen. Up to eight bundles share an offset, and the next try waits for them all |

A volley is one try to the rest of the sender, so the windows, the retry budget and the closing did not change. The receiver keeps six
more bytes. The cost is that a refused stripe waits for its siblings before it is sent again.

## Figures

All are from `tallow sim`, one run each, with targets and the search by amount in place. They are p99 and p99.9 in ms.

| | `remittances-small`, seed 31, 10 s | Short of money, seeds 1, 2 and 3 (p99) |
|---|---|---|
| One piece at a time, shrinking only | 108, 246 | 7,733, 1,212, 6,816 |
| Four stripes | 86, 166 | |
| Eight stripes | 82, 137 | 1,016, 532, 2,687 |
| The same, each kept off the routes of its siblings | 88, 141 | 705 on seed 2 |
| **Eight, and pieces double after a delivery** | 84, 147 | 811, 252, 1,524 |
| The same, shrinking to 1/32 and not 1/256 | | 512 on seed 1, 1,524 on seed 3 |

The median was 28 ms in the first column throughout. "Short of money" is 30 nodes with `hold_s = 0.1`, floors of 500 USD, and remittances that
surge from 2,000 to 24,000 packets a second for 10 s. With hostile peers, at 100 nodes, the p99 was 45 ms serially and 50 with stripes.

The floor stays at 1/256, so that a stream still fits a hold that is far smaller than its lane's cap.

## Wrong guesses

- **Pieces should only shrink.** The model said so, and it was built first. Under lasting shortage, each refusal halved a piece for good, and
  remittances crawled in 1,400 to 1,900 bundles until their timeout. With 30 nodes at `hold_s = 0.2`, 43 of 3,063 payments ended in part.
  With pieces that grow again none did, and 6% were refused as busy.
- **A piece may fill whatever room there is.** It then left a crumb that rounded to nothing, or missed its share of the minimum, and the
  payment ended in part. Halving what was left only made smaller crumbs. A piece now leaves nothing, or at least 1/1,024 of the largest.
- **A refusal that is final ends a payment.** For one that is part paid, it now only delays it. An `auto` payment may also spend what its
  earlier pieces delivered beyond their share.

## Volleys that stay open

On 3,000 simulated nodes of a grown network the p99 was still four times the median. Of the slowest hundredth of packets, 81% had been sent in two turns
or more, and 65% in four or more. Two thirds had met T04, but a refusal takes a fifth of a delivery's time: the cost was deliveries in turn. A volley ended at the first
stripe whose maker had no price at hand (523 of 658 early ends, on 1,000 nodes), and a refused stripe waited for its siblings.

A stripe may now join a volley that is in flight. A refused one may still arrive, so the receiver takes none beyond the amount, and it stays in doubt.

| 1,000 grown nodes, 130,000 packets a second, 5 s; the median is 13 or 14 ms | p99, ms | p99.9, ms | Delivered when short of money |
|---|---|---|---|
| Before | 47 | 83 | 82.7% |
| Stripes join, within the room that their siblings leave | 38 | 72 | 82.5% |
| **And a volley halves its pieces once, however many are refused** | 35 | 70 | 83.0% |
| Small stripes allowed too | 33 | 61 | 69.4% |
| Small stripes alone | 47 | 79 | 66.7% |

The first two columns leave out the 120 ms around each visit of the lab's treasury. The last is the network "short of money" above, at 64,000 packets a second.
Small stripes looked like a plain fix, and were caught only there. Lifting the limit on searching gained nothing. Twice the median is not reached: the slowest
hundredth now has routes of five hops or more, or ends whose lanes hold less than the payment.

## A payment that cannot end

A ladder showed only its depth until the next repricing, so a payment beyond a maker's position limit began, and ended in part. A snapshot now states the
whole room in place of the depth, which follows from the rungs. It is no longer, but it shows the room to everyone. Asking the maker would show it too, by bisection.
A payment can still begin that the ladders cannot refill for within its timeout.
