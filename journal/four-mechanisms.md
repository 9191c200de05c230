# Four overload mechanisms in place of a dozen

**Problem.** The sender had a throttle for each balance, blockages, scouts, two allowances, a backlog rate and two kinds of patience:
[each had a reason](overload.md), and together they had 34 constants, where there are now 16. The window belonged to a balance, while congestion belongs to a path. They
also missed three things. A batch of small payments starved another account's large ones. Payments that waited for a full lane timed out and burnt
their keys. And payments to a dead node all sent money, so all stayed pending.

Trials on the real engine found that taking the throttles out cost nothing at normal load (p99 475 ms against 459), and a model of the money found
that a window which is always on lengthens the tail (349 ms against 191), while with none a cold start's backlog may never clear.

## What replaced them

[Concepts](../docs/reference/payments.md#under-overload) has the rules. Three choices made them small:

- **The window counts payments, not bundles.** A payment that has begun keeps its place, so it goes before new ones with no rule for that.
- **A payment is in no record until something is sent.** So one that waits can still be refused, and its key stays free.
- **One kind of queue** serves a window, a silence, the retry budget and an own lane. Fairness and admission are written once.

## Figures

From `tallow sim`, one run each, with `auto` and targets in both columns. Each cell is the share delivered and the p99.

| | Old | New |
|---|---|---|
| `remittances-small`, seed 11, 15 s | 100%, 213 ms | 99.99%, 207 ms |
| `thin-capital-small`, seed 11, 20 s | 100%, 156 ms; p99.9 4.6 s | 100%, 135 ms; p99.9 582 ms |
| `short-account`, seed 11 | 100%, 75 ms | 100%, 75 ms |
| A sole relay, five times the load for 10 s | 53%, 7.5 s | 48%, 5.8 s |
| 30 nodes short of CPU, fourteen times the load | 67%, 11.0 s | 69%, 4.5 s |
| 4 of 30 nodes always busy | 88%, 5.5 s | 86%, 4.3 s |
| Hostile peers at 100 nodes, without and with probes of doubtful routes | | 100%, 4.6 s; 100%, 260 ms |

The last row's second figure also has the search by amount. On real processes over loopback, on a busy machine, a customer's median was 40 ms
alone, and 20 ms beside eight endless batches from an account with no money.

When a late journal may have recovered, one commit at a time tests it. With every disk slow, over twelve seeds, that cut the worst
second's intake from 2.3% of the offered load to 1.1%, and the total by a quarter.

## What failed

| Try | Result |
|---|---|
| A retry costs its tokens for good | A backlog drained at a quarter of the rate of deliveries, and payments waited 30 s. A retry that delivers is now refunded |
| A busy retry costs 4, or 16 | At 4 a sole relay was still behind 3 s after its surge. At 16, four busy nodes got most other payments refused |
| Five free retries a second | Quiet nodes refused payments after a stall of 400 ms. It is 40 |
| A corridor refuses as soon as busy hops shut it | The same stall cost 5% of payments. It must now have been shut for 500 ms |
| Refusing after three late commits in a row, late being 80 to 125 ms | With 100 nodes on two cores at twice their load, 71% arrived in place of 60%, and the p99 fell from 3.3 s to 0.9. But nodes with 40 ms disks then refused a third of their payments or more at normal load |
| Counting a maker's drawn-down ladder as congestion; a window that remembers refusals across deliveries; shorter pauses for part-paid payments | No gain under a shortage of capital |

**Still missed.** When all nodes share too few cores, the first half second of a surge is taken on in full, and hops then refuse work that is half
done. At twice the base load of that two-core mesh about two thirds of its best rate gets through, and at four times a quarter or less. Nothing ended in
part, and it recovered within two seconds. With single packets at eight times the load it had not recovered after five, with the old mechanisms or the new. Under a lasting
shortage of capital, large remittances that have begun take up to 15 s.

## A fault that the change brought

A checkpoint wrote every payment that the node held, recorded or not. One that was later refused as busy had no record of its end, so it came back at the next
restart, and could have been paid. The black-box checker found it. A checkpoint now leaves out payments that are in no record.

## Short of cores

Hops refused once their commits were 125 ms late, and senders only after half a second of that. So work that was half done went first. A node now has one
window for all its payments, which shrinks while commits take 94 ms and the process waits for a core. That second condition spares slow disks, which undid the
try above. The table is 100 simulated nodes on two cores, whose best is about 24,000 packets a second: thousands delivered during a surge of 8 s, and their p99.

| Offered | 24,000 | 30,000 | 40,000 |
|---|---|---|---|
| No node window | 24.0, 0.7 s | 10.2, 5.2 s | 3.9, 9.6 s |
| A window from the first late commit | 22.4, 0.6 s | 18.6, 0.8 s | 8.0, 2.3 s |
| **From the second in a row** | 22.9, 0.6 s | 18.5, 0.8 s | 5.6, 6.9 s |

The first late commit is the better signal in a surge, but one slow sync on a busy machine would then refuse most of a batch. A queue in front of the window gained little, and doubled the p99.

On real processes, 60 nodes on 3 cores carry about 115,000. Offered 120,000 they delivered 104,000, and offered 240,000, 66,000. The build before this and other work on CPU delivered 69,000 and 40,000.

**90% at twice the load is still missed.** Making and refusing a request costs the simulator 160 µs of a payment's 500, on the same cores, which by itself leaves about half.

## Short of capital, for long

A surge that outlasts the timeout ended 0.2 to 0.3% of payments in part. The figures are for 30 nodes, with 64,000 packets a second offered for 36 s, of which about 45,000 fit.

| | Delivered | In part, of 109,585 | p99, s |
|---|---|---|---|
| Stale payments in a window's queue get `busy` | 63.3% | 327 | 28.6 |
| And a begun payment keeps its priority | 60.4% | 75 | 19.9 |
| And oldest first; no halving while the lane is in use; pieces grow fourfold | 71.5% | 0 | 5.4 |
| The same without the first row | 71.6% | 2 | 13.2 |

Finishing large payments first costs throughput, since they then go in small pieces. Larger pieces won that back. Oldest first in every queue was wrong: among retries it
let hopeless payments starve the rest. A backlog of retries also refused payments on corridors that needed none, which are what earns the budget. With 4 of 30 nodes always busy,
letting those pass took the worst second of five seeds from 66% to 75%.

## Thin capital after a kill

`thin-capital-small` in the simulator delivers 98.96% on its own seed and 99.58% on seed 7301, with 8 and 2 payments in part. All of the loss follows the kill. On 7301 the
two killed nodes were the makers that carried nine tenths of the payments to one busy receiver. The other makers' ladders are sized for their own volume, and
two thirds of the refusals say that a ladder is not deep enough. The own seed was not traced then.

On its own seed no payment ends in part any more. It still misses its targets, with 98.86% delivered and a p99 of 1.2 s at 55 s. Of the packets that are not delivered, 99.9% are refused with T03.
All of those are [to one receiver](bugs/thin-capital-stays-busy.md), whose remaining routes lack credit and depth.
