# Six random worlds in which money was not ruled out

Five failed in a sweep of 20,000 at 29c1ea05, and 2009849 was open before. **None lost or doubled money.** Each was traced on that engine, and has a clean audit there with only the checks changed. [Two of those changes were not kept](#the-changes-to-the-checks), so four still fail. The tracing found [one wrong cause on a payment](bugs/stuck-reimbursement-keeps-old-cause.md), which no check had seen.

| Seed | Showed | Cause |
|---|---|---|
| 3011241 | A reimbursement stops after 44.94 of 56.95 USD, and its sender "gave out" 43.69 more than it took in | Every way passed one of two relays that pump and capture, and [their holds were spent](#spent-holds). The script then ended before it had told the audit of the 44.94 that its customer had paid |
| 3012917, 2009849 | An operator's charge does not end a doubt | The only relay had spent its hold for the last node in the same way |
| 3015896 | 0.101969 USD is listed as unpaid, of a packet of 0.107325 | Every way passed a relay that only pretends to fund. One piece got through on the credit that was left, and the rest was written off. The check allowed a whole packet to stay listed, and not a rest |
| 3012697 | A withdrawal is not listed, and a node has its hub down for good | The node [waited for a vouch](#a-doubt-that-began-after-the-look) that the world never gave |
| 3009898 | A refund gets "old history cannot be read just now: ask again" | All clocks jumped 400 days, 7 ms after the request, while it waited for a row. That used up its 15 s. Asked again, it is paid |

## Spent holds

A relay that pumps pays itself through its neighbours with bundles that its own books never see. Those books then take the neighbour's captures for a loss, which has used up the relay's limit, so it funds that hold no further. It still forwards, and the neighbour refuses with T04, as it must. In 2009849 the relay's hold had 11,939,985 KES funded, and all of it captured or released. Its books counted 1,511,245 as drift, against a limit of 216,599.

The sender went on offering the money for the whole wait, up to 384 times, on each route that there was. Only a write-off ends that.

## A doubt that began after the look

| Time | Node 0 of 3012697 |
|---|---|
| 189.4 s, 192.6 s | Two of its mirrors restart, one with an old disk |
| From 194 s | One mirror is paused, and partitions follow. Its journal stalls |
| 205.3 s | Its hub is destroyed and restored. The node meets it, and cannot commit that |
| 211.25 s | The last fault ends. The world sees no doubt in the stalled primary, and does not look again |
| 211.7 s | Another start takes the journal, with too few witnesses. A hub that has accepted a loss cannot end that doubt |

The withdrawal was one that the hub had lost, and that the node orders again once it trusts the hub. With the vouch it did, and the hub listed it once.

## The changes to the checks

| Check | Now | Still fails |
|---|---|---|
| Who needs a vouch | The world looks once the node has answered a request, which takes a commit. The answer and the look share one limit of 120 s | A node that waits for a hub that could end its doubt, or answers late |
| A request that is put off for old history | It is asked again if a jump during it completed the 15 s | That answer with no such jump |

A second reader found the first form of the look for a doubt weaker, since it began the 120 s afresh after the answer.

**The excuse for a spent hold was written twice, and dropped.** The first form compared each hold with the whole amount, though a reimbursement goes in pieces. The second added the holds up, but excused a sender that had stopped offering, and a hold that was only low for a moment. A strict form would demand that the relay had begun to pump, that no hold could carry the smallest piece, and that the witness saw offers refused until the end. That was not built. The change that let a rest stay listed relied on the excuse, and went with it.

Four faults were patched into the engine to try the first forms. They were not run on the stricter ones.

| Fault | Caught |
|---|---|
| The last node refuses every reimbursement with T04 | In 10 of seeds 1 to 40 |
| A piece takes a billionth too much off its row | In 3015896 |
| A request does not wait for its row | In 3009898 |
| No hub ends a node's doubt | In 8 of seeds 1 to 40, though not by the changed check |
