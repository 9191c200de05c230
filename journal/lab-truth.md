# A lab that cannot flatter

**Problem.** Every figure rests on the audit and the report. Patching faults into the product showed that both took too much on
trust: a node's own `minimum`, its own copy of the order, and a hub's own count of deposits. The simulator also showed a fifth of a
drill's latency.

## What each patch showed

All are in `tests/broken-rules`. The first ten ran on `calm.toml`, 12 nodes with nothing else wrong, and one run each.

| Patch | Before | After |
|---|---|---|
| Relays give 110% of what they take | Clean, and the median customer gains 9.8% | `flow` at 5 nodes |
| Only makers do | Clean, the same gain | `flow` at all 3 makers |
| Receivers credit 110% of what came | Clean, the same gain | `flow` at all 12 nodes |
| Relays keep 0.2% more than their fee | Clean, and the median cost is 3,199 ppm in place of 1,135 | `fee` on 33 lanes |
| Slippage is 90 times the order's, and relays keep 20% | Clean, and the median customer loses 36% | `P3` for 284 payments |
| A node pays half of each order and calls it complete | Clean | `P7` for 318 answers |
| The hub doubles deposits | Clean, and `money_created` is 0 | All 3 methods took in twice what was ordered |
| The hub sweeps twice what it says | Clean | Wrong balances in all 3 methods |
| A mirror exits by itself, in a drill | No violation | `P7` |
| Customers are credited twice, and one of three machines' records is missing | No customer is found to have too much | `P7` for 8 customers |
| Top-ups go 1% past the capital | There was no capital | `capital` at the first look |
| What thieves took no longer counts against the capital | The same | `capital`, once they strike |

Reading the code for more of the kind found these, which need no patch:

- A drill never recorded the payouts that nodes confirmed, so one of its two checks of payouts could not fail.
- A payment with no answer was left out of the latency. It now counts until the run gives up.
- A customer whose closing balance could not be read was skipped, and the counts still read 0. They are now `null`.
- A payment in doubt excused four times its value at the receiver. Without hostile nodes it now excuses what prices can explain.
- A drill's treasury did not send a lost deposit again, so nobody knew what had been ordered.

Still a node's own word: the count of hops, and whether it accepted a snapshot.

## Choices

**Flow: over the whole node, and for each bundle.** The witness pairs a forward with its cause, which gives the exact fee. But it cannot
see a bundle that starts or ends at the node, and knows no prices. The sum over lanes and the customer sees both, and hides small errors
behind fees. So both are kept. For makers the old check of losses against the budget could not do: the budget is far above 10% of a short run.

**The floor allows for the dearest honest route,** 1.1% on top of the slippage. The route that the node reports would give a tighter floor,
but it is the node's word. The first version flagged 7 payments in a test where five of six makers were liars or followed them. No sender
can see through that, so such runs have no floor. 4,000 random scenarios gave no false alarm.

**A missing record.** Switching the check off hid everything, and a count of 0 said the opposite. The traffic is a function of the seed, so
the audit draws the missing senders' payments again and allows for exactly those.

**The capital is checked on what is prepaid,** and not on what was lost. Thieves rarely reach all of it, so a check of losses would miss 1% too much.

**`pump-and-capture` first gained nothing.** It captured every 4 s and went on pumping, and what it fulfilled afterwards paid its victims back.
It now stops once it strikes. On `thieves.toml` the worst-hit node then lost 0.98 of its capital, against 0.86 under `capture-all`, and every
honest payment still arrived. That was measured when it captured only on the lanes that it had pumped. It now captures on all.

## The simulator's rounds

`remittances-small.toml` for 12 s, before nodes had a capital. One run each. The drill shared its 32 cores with other work, at a load of about 20.

| | p50, ms | p99, ms | First second's p99 | Cores busy |
|---|---|---|---|---|
| Free work, rounds 1 ms apart | 16 | 148 | 1,229 | |
| The server's pacing, a first table of costs, and measuring once all can quote | 19 | 104 | 100 | 7.4 |
| Dearer work, and cores that wait for a disk count as busy | 40 | 219 | 213 | 9.7 |
| A drill | 78 | 438 | 397 | 11.3 |

A fixed round of 5 ms matches the drill too, but then no change to the pacing could be judged, nor any overload. So the pacing is one
module without a clock, which both drivers call, and work waits for shared cores.

The wrong guess was that CPU cost alone would space the rounds. The pacing looks at how idle the machine is, and Linux does not call a core
idle while it waits for a disk. The last row but one changed that and the costs together, so neither's share is known.

The costs were chosen with that drill in view, and a second one: 60 nodes on 8 cores at 30,000 packets a second, which took 4.5 cores for a median of 72 ms
over 2.2 hops. The simulator gives 4.1 cores and 64 ms over 1.8 hops, on a network of that size. Once nodes had a capital it gave 9.9 cores for the
remittances, and a drill 9.8. That drill ran on an overloaded machine, with a p99 of 1,098 ms against 150.

So CPU agrees within 15%, and the simulator's latency is that of a machine with nothing else to do. It has not been compared with a
drill of remittances on such a machine.

## Operators with two makers

About one random seed in a thousand (901, 1393, 1993, 5637, 6497) said that a sender could no longer pay. Its probes got T99: with two makers and no
`trusted_makers`, no second peer confirmed the price. The product was right, and the lab's operator had not followed the guide.

| Option | Result |
|---|---|
| Trust all makers when there are up to three, as planned limits do | Dropped in review. 11 of 12 such draws would trust everyone, and one liar among three would waive the delivery floor |
| Give the probe a stated minimum | Not tried |
| Trust them when there are one or two | Chosen. Those five seeds are clean, and all 32 broken rules are caught. Such draws no longer meet the refusal, which the engine's tests cover |

`scenarios/training.toml` has two makers, so the counts for a guided build may shift. That was not measured.

## What the lab excuses, and why

- A sender that cannot tell a lie from the market has no floor under its payments. That is one that trusts or follows a liar, or any sender if half of all makers lie or follow a liar. Once a maker that it trusts has forged prices, its floor is halved for each conversion that a route may have.
- A maker's conversions for its own customers cross no wire, so they are not seen. They run the same code as those that are.
- A loss that no hostile neighbour's unended bundles explain counts against each of them. With no hostile neighbour it shows only as drift.
- After a simulation every sender must be able to pay again, unless a lane is dead of drift, a node has performed `never-fund`, or `funding` is under 1. A payment from or to a hostile node need not end. Nor need one pass again if every route needs a hold that a hostile node has emptied or blocked.
