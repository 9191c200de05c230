# Random worlds that still fail

**Open.** [23 of the last 20,000 seeds](#the-last-20000) fail.

Four of 1,367 seeds from 620,001 failed, on a build shortly before 9fadaf68. All four pass at 9fadaf68, with no fix, so no script shows them.

| Seed | Shows | As far as is known |
|---|---|---|
| 620424, 621250 | In a calm world an outside payment fails for want of its store, with nothing sent | The world had made that store fail. `bills` allows for that only if no point came since the order. Here one came before a restart, or just at the timeout. A wider excuse was written and dropped, since no seed was left to try it on |
| 621297 | An account has 0.28 USD unanswered, and no lane explains it | Its lane was closed and opened again, and has a loss of 57.94. Why the witness counted no judged flight there was not traced |
| 620280 | A node does not say that a paused peer hangs | It still heard that peer's price frames 4 s into the pause. Why they came so late was not traced |

Two more failed shortly before 2205c901.

| Seed | Shows | As far as is known |
|---|---|---|
| 810034 | In a calm world a return fails for want of its store | `trading` makes no allowance for a store that the world has made fail. Whether it had was not checked |
| 840827 | A node waits for a hub that should end its doubt | The hub was put back twice, and the node restarted after the second time. Not traced |

## 3,000 more

Three of the seeds from 900,001 failed at 93a30c97. Each passes with its change alone.

| Seed | Cause | Change |
|---|---|---|
| 901067 | [A cancel blamed a sound store](old-remittances-cancel-blames-the-store.md) | Fixed in the node |
| 901923 | A node that was cut off from its mirrors met its restored hub, and was killed before that was committed. So it rightly waited for its operator. 840827 had the same words | The world counts a meeting only once it is committed |
| 900667 | A hop on the only route had pretended to fund its hold, so no reimbursement could pass. The world wrote the payment off for that reason, and then demanded that its connector be paid | That payment's one packet may stay listed, at exactly its amount |

## 552584 at d4fface2

A Tallow receiver seemed to have 8.25 USD of a complete payment of 4.13. **A hostile hop paid the rest with its own money.** The lanes' counters were logged after each frame, in a run with the same fingerprint.

| Time | Node 2, which replays and recants | `earned` on its lane at the receiver's node |
|---|---|---|
| Before | | 125.89 |
| 35.04 s | Passes the packet on, and then tells its source that it did not arrive | 130.02 |
| 35.13, 35.24, 35.34 s | Sends it again, each time after a `Forget` | 134.14, 138.27, 142.40 |
| 38.56 s | Sends it once more. The link is closed for a second last page of `Open`, before the Fulfill can leave | 146.52 |

At 39.74 s the hub had captured 146.52 from node 2's hold. No `owed` of the sender's node or of the honest relay moved from 34.3 s to 40 s. The sender learnt of the packet from the receiver's total, and its customer was charged once.

So the receiver had five times the packet, 20.63. The world took off the three repeats whose Fulfills it saw, and missed the fourth. Its check should go by what the hop was charged, whether or not an answer left. The witness now also counts a fulfilled packet that a hostile peer has had forgotten, if that peer's `earned` rises by exactly its amount when it comes again. With that alone the seed was clean at d4fface2. A second reader then had each such charge need a `Forget` of its own, and that form was not run on the old build. It has moved since, so it holds either way, in `connectors/untraced-worlds`.

## Traced since

These failed at 6972a4b7, each for another cause.

| Seed | Cause | Change |
|---|---|---|
| 555259 | [A full route made crumbs of a payment](full-route-makes-crumbs-of-a-detour.md) | Fixed in the node |
| 552584 | A replaying hop had the receiver's node forget a fulfilled packet, and then paid for it again with its own money | The world allowed that only for outside receivers. It now also allows the amounts that a node's wire shows fulfilled again after a `Forget` |
| 555069 | Scripts' customers had sold their own node 3,000 USD, which was its position limit. Its status advised a withdrawal, and nobody made one | Its operator withdraws at most what those customers paid, before the probes |
| 134 | The world's store took its first point since the order in the payment's last second, and a payment looks once a second | `bills` goes by the world's own record of points, and allows that second. A point before a restart still excuses nothing |

## Earlier ones

Six of 5,453 seeds from 550,001 failed, on a build shortly before 57ea7bd0. The first is fixed, in 57de409d. The other five are in `connectors/untraced-worlds`. They pass now, which shows no fix, since any change to the engine can move a seed. Later seeds with the words of 552584, 555069 and 555259 were the lab's fault.

| Seed | Shows | As far as is known |
|---|---|---|
| 554121 | A node panics in its balance sheet: "a total went below zero" | Its customers' balances were unbacked, and a peer had just been removed. A closed lane's remainder is taken out of `stranded` even while flights keep it from being counted there. The seed passes once that remainder is held to what the lane has stranded |
| 552584 | A STREAM receiver has twice what a `complete` payment delivered | A node of that world replays and recants. A hop may pay a packet again with its own money, but who paid was not checked |
| 553038 | A client is told "the bundle did not arrive" of a packet that was taken | The node that said so had been put back whole, and had accepted the loss. That is outside the fault model. Whether it could have known better was not traced |
| 553210 | An outside payment stays in doubt, and a lost store is not filled again in two minutes | It follows a restore from a backup. Not traced |
| 555069 | A sender cannot pay again, long after the last fault | Not traced |
| 555259 | An atomic payment does not end | Not traced |

Four of the test's 350 seeds failed later. [Three were traced with the next sweeps](../random-world.md#8000-more-seeds): 74, 86 and 109.

In the fourth, 261 at aac93412, an atomic payment did not end. Its receiver had spoilt its preimages until 0.36 USD of the hold was left, so the payment moved about 0.20 USD a second, and each piece renewed its timeout.
The script tried to charge it without first abandoning it, which is refused while a bundle is in flight. The audit's 19.74 USD came of that script ending before it had booked its payments. That build, with only the script mended, runs the seed with a clean audit, so nothing was lost.

Of 1,000 seeds from 770,001, one failed: 770519, with the words of 553038. There too the node that said so had been put back whole. It fails alike at 4cf0f363, and was not traced further.

## 5,000 more

Six of the seeds from 1,000,001 failed at 7dddbd75. They are traced below.

| Seed | Shows | As far as is known |
|---|---|---|
| 1001919 | A node panics | [Fixed](waiting-withdrawal-stops-node.md) |
| 1000300 | An outside payment fails for want of its store, with nothing sent | The words of 620424. It fails at 4cf0f363 too |
| 1002362, 1002707, 1002710 | A relay offers more time than its source gave | No sweep had shown it before [the extra time for a frozen hop](paused-source-swallows-delay.md). In the first, the next hop had just been taken over, and the offer is half a second beyond the witness's limit on that peer's clock. The other two look like flights from before a restart. Whether the node or the witness is wrong was not traced |
| 1003292 | An outside receiver has one packet more than a complete payment delivered | Two nodes of that world replay. Who paid was not traced. It fails at 4cf0f363 too |

## 12,500 more

| Seeds | Build | Failed |
|---|---|---|
| 2,000,000 to 2,007,999 | caa9c29d | 8 |
| 2,008,000 to 2,010,499 | f32d427f, with the node's fix and most of the changes below | 2 |
| 2,010,000 to 2,012,499 | The same, with all of them | 1 |

The goal of 20,000 clean seeds in a row was not reached. One cause was in the node: [2004580](better-rate-leaves-doubt-open.md). These were put down to the lab, and each seed passed with the changes. [Second readers](../changed-checks-15.md) had one of them made stricter, and one undone.

| Seed | Cause | Change |
|---|---|---|
| 1003292 | **Nobody paid twice but a hostile hop.** It passed a Reject back to the sender, and then replayed the packet with its own money. The customer was charged for the five packets that were counted | A packet that a replayer has had counts as its gift if the sender had a definite Reject before a connector was given it, and the replayer sent it a second time or after its own Reject |
| 1003292, later | A replayer had one packet given three times, and the world allowed one copy for each attempt | A further copy needs a new id or a `Forget` of its own, from a hostile peer |
| 1002362, 1002707 | A jump of time had aged a clock's reading, and the node took 1 part in 2,000 of that age off a deadline. The witness took the shortened one for the node's own. In both the offer was within the source's | The latest expiry has that part put back |
| 1002710 | A restarted sender gave a reimbursement the extra time. The journal keeps no destination, and the wait is at the sender's own cost | Allowed after a start. An outside packet still gets none |
| 1000300 | The only point before the timeout came 0.7 s before a crash. A payment looks once a second, and needs a new point after a start | A point in a run's last second does not count |
| 2001981 | A hop with every copy put back denied a packet, about 1 ms before its hub halted it. The receiver had the packet, the sender paid another, and the last node listed the first as unpaid. It had no mirrors, so nothing could show it that its disk was old, which is a stated limit. The worlds of 553038 and 770519 have no mirrors either. They have moved, and were not traced again | None. Two excuses were written, and readers found both weaker. The seed has moved, and passes with no fix. Whether the sender could have had a total that showed the packet was not traced |
| 2000897 | The sender's own node refused a reimbursement at its position limit | Its operator withdraws that much, and the reimbursement must then pass |
| 2003980 | What a short maker needed was under a cent, and was rounded down to nothing | It is rounded up |
| 2004456, 2006233 | An overdue charged doubt was held for review with its return, as the reference says | The world demands exactly that amount in `held` |
| 2007210 | The look for swallowed payments fell in the second act, whose own faults held a payment up | It is made only in the first |
| 2007437 | The only way round two spent holds went back through the sender, which no route does | That is no way |
| 2009755 | A crash took a Fulfill that followed a notice, and a hostile next hop then took the notice back. The witness had stopped following the flight | It follows it until the `Forget` |

The reader also noted that a node with mirrors does not doubt its start if its hub has given it no mark. That was read in the code, and not run.

Two were left open, and have been explained since.

| Seed | Shows | As far as is known |
|---|---|---|
| 2009849 | A reimbursement never passes | Its only relay is the node that pumps and captures. It took all of the last node's hold, and left its own hold for that node empty, so the last node rightly refuses for want of credit. The world allows for such a spent hold in its probes, and not for a reimbursement. [Its own limit keeps the relay from funding again](../seeds-of-money.md#spent-holds). The check is unchanged |
| 2012376 | A node waits for a hub that should end its doubt | The hub ran for 3 s on its old data before it accepted the loss. The node talked to it then, was killed, and waited for a mirror until after the acceptance. So it seems right to wait for its operator, while the world takes any meeting since the rollback for one with the restored hub. The seed has moved, and passes with no fix. [3002869 had that cause](../seeds-that-wait.md#a-node-waits-for-its-hub), and the world now notes the loss again at the acceptance |

## 20,000 more

Of the seeds from 3,000,000, 14 failed at 29c1ea05. All are traced, and none lost or doubled money. Seven pass on that engine with only the checks changed.

| Seeds | Traced in | State |
|---|---|---|
| 3009898, 3012697 | [Worlds in which money was not ruled out](../seeds-of-money.md) | The checks are mended |
| 3011241, 3012917, 3015896 | [The same](../seeds-of-money.md#spent-holds) | Open. Two forms of an excuse were weaker than the check |
| 3002047, 3002869, 3010156, 3017165, 3019918 | [Worlds in which something waited](../seeds-that-wait.md) | The checks are mended |
| 3009140, 3012576, 3015509 | [A bill fails for want of its store](../seeds-that-wait.md#a-bill-fails-for-want-of-its-store) | Open. One excuse was weaker than the check, and its strict form covered none of them |
| 3008755 | [A bill fails on a line that keeps breaking](../seeds-that-wait.md#a-bill-fails-on-a-line-that-keeps-breaking) | Open. It has no exact excuse |

`connectors/untraced-worlds --open` runs those that are open, 2009849, and some of each kind below.

With the mended checks, one of 400 seeds from 3,200,000 failed at 1af74b21. That is 3200295, which fails alike at 29c1ea05. As in 3015509, its packets had no money, and left with no point that had the payment. Whether its node was then without its keeper was not traced.

## 5,000 more

Two of the seeds from 4,000,000 failed at 60b326a4. In both the node was right, and the check is unchanged.

| Seed | Cause | What the check lacks |
|---|---|---|
| 4000818 | The operator charged a payment to the node's own pointer. 0.1 s later every clock jumped past its timeout, so the node said that it could not be made again, and listed it again. A second charge completes it | `decide_all` ignores the answer, and demands that one ruling ends each payment |
| 4000415 | A replaying hop had the next node forget a fulfilled packet, and paid for it again with its own money. The invoice got it twice, and the payer was charged once. With two checks of the amount skipped, the audit is clean | `bills` counts each condition once, and allows no gift for one that the sender paid for |

## The last 20,000

Of the seeds from 5,000,000, 23 failed at ece702f6. No check was changed for them.

Twelve came with [the fix for a payment to the node's own pointer](unbacked-pointer-payment-at-home-reaches-nobody.md). Once charged, it waits for the backup's store, and is listed again if its 5 s run out. In the eight that were traced the node was right, and no money moved. The checks allow for neither the store nor a jump of the clocks.

| Seeds | Why it was listed again |
|---|---|
| 5000225, 5006011, 5006435, 5009893 | The store was failing |
| 5000345, 5008615 | The clocks jumped past the timeout |
| 5002373, 5003084 | No point had it within 5 s. The operator is then told no cause |
| 5012083, 5012161, 5015198, 5018949 | They fail with the same words, and were not traced |

The other eleven were not traced. All but 5019066 fail at 29c1ea05 too.

| Seeds | Shows |
|---|---|
| 5000929 | A maker converted once at a stale price |
| 5001739 | A client is told "the bundle did not arrive" of a packet that was taken, as in 2001981 |
| 5002045, 5008453, 5019066 | An outside payment, a client's packet or a doubt does not end |
| 5002914, 5004154, 5006842 | A bill fails with nothing in its way |
| 5007433, 5017233 | A node can no longer pay another, long after the last fault |
| 5010279 | A return is not paid, and says that the store is down |
