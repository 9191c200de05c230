# Checks that were changed after c5f90245

Read up to 36b49651 by a second reader, who wrote none of them. From diffs only: nothing was built or run. Commits that had yet to land are named by their subjects.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Reason | Strict form |
|---|---|---|---|
| 904a968d | The simulator's charge for searches | Lowered after `a_surge_keeps_no_long_queue_before_a_relay…` failed on seed 8. Each request now earns 300 free edges, which no recorded measurement supports, and unused ones add up for the process's life. The charge was new, so no cost is below c5f90245's. Could hide: a storm of searches after a calm spell, or a surge that oscillates. | Charge every edge, and measure a request without its search. At least drop the credit at each round's end. |
| 73d83214 | Makers' position limits, and F2* | Raised by 50 hold floors in each asset and every world, after seed 1002 failed. The audit's bound on what prices may cost is the sum of those limits and the loss budget, so it rose too. Only two scripts narrow them again, and the bound ignores that. Could hide: a loss beyond the old limits, or room that is never given back. | The old limits wherever no payment must pass, or excuse only a T04 from a maker that is at its limit. |
| afea7cc8 | The rig's nodes inside a layer | All 86 uses of `layer` lose marks, and later notices, not only those that replay. So these tests no longer use the links that are the default. Two tests use `bare_layer`, and the world's hostile nodes keep every feature. Could hide: wrong blame or fees when a relay tampers with an early bundle. | `InTurn` only where a layer holds, drops or copies frames. Run the others both ways. |
| a1a50606* | The audit's and the world's `owed` | It now includes `due`, also at rest. Rule 1 counts it as served. Could hide: a flight that stays due for good, or a hold topped up on a notice alone. | Keep `due` apart, and demand zero on settled honest lanes. 5ca357a0 demands it only in calm worlds. |
| "Tell a payment soon that its hub is down"* | The world's crowds, and `insist` | `HubDown` is accepted or repeated in any world, even a calm one. Could hide: refusals that name a healthy hub. | Accept it only after a fault at that hub or on the way to it, or beside a hostile node. |
| addc0fb3* | The audit's and the world's endings | `Returning` and `Returned` pass in every mode, and the audit then skips its other checks of that payment. Could hide: a plain payment that takes money, delivers nothing and restores nothing. | Only for orders that can come back. |
| 69bbde53* | Payments that count | Those from or to a node with a `limp` event leave the share and the latency, and count as bad only if an end has a standby. [Lateness](lateness.md) says that its old runs count them and its new ones do not. Could hide: such a node failing all its own payments, with `bad.count` at 0. | Leave them out of the latency alone, and count old and new runs alike. |
| a79ae8d2, b7c24a69 | The world's last payout, and a drill's closing balances | Both take the node's word for what is overdue. The drill does so only beside a hostile peer, the world in any run, and for `lost` too. The old forms were wrong. Could hide: a customer's money frozen for no flight. | Hold those sums to the lanes' overdue and lost flights, and to zero when calm. |
| 36b49651 | What an invoice has received | 06cceff2 had made it exact. Now each refused try on a route with a hostile node allows the whole wanted amount again, whoever refused and whatever it carried. Could hide: an invoice credited twice. | Only the amounts that the hostile node really kept and delivered. |

## Doubtful

| Commit | Check | Reason | Would settle it |
|---|---|---|---|
| 42bdd86e* | The witness's early flights | Until its mark, a flight's Fulfill need not count, and a crash may drop it. That follows the design, but the witness cannot tell a record that was durable and got lost. | A broken rule that drops such a flight at a start. |
| 0ae79e89*, 7525e983* | The world's returns | One in six is given up at once, and need not come back. A customer must be whole only if the node calls the payment `covered`. | Work out `covered` from what the script asked. |
| "Limit a node's payments by their rate and delay at all times"* | Latency from the last try, and the window's tests | A drill's clock for it also starts again for payments held through an outage. The older figures are unchanged. Two tests went with the old window, and their successors do not ask that it opens again after a shortage. | Quote it only beside `fulfilled_latency_ms`, and add that case. |
| adadf832 | A client's lost packets | The loss may show up to one whole unit too low once its node has closed any lane, at any time. | Only if that lane had overdue flights. |
| cce74a1d | A drill's closing | Customers are frozen before the books are read. That rightly stops money from moving, and flights must end. But it also ends a payment that would never have ended by itself. | Report how many the freeze stopped, and fail on those past their timeout. |

## How each ended

| Commit | Now |
|---|---|
| 904a968d | Unused edges are dropped at each round's end. A request still includes 300, which is not measured |
| 73d83214 | F2's bound is the old one in every world. Makers have the old limits where no payment must pass |
| afea7cc8 | 33 uses whose layers only edit or refuse frames have every feature again, and pass. They are not also run without marks |
| a1a50606 | Rule 1 and the capital do not count `due`. The audit and every world demand zero on honest lanes at rest |
| addc0fb3, 0ae79e89, 7525e983 | Strict, in 9acc46bc |
| a79ae8d2, b7c24a69 | At rest, what customers have overdue or lost is held to their node's lanes: exactly in one method, and within 15% across prices. No honest lane may have an overdue flight |
| 36b49651 | Narrowed to tries that left through a hop that replays frames. Each still allows the whole amount. The audit's `flow` holds the node's credits to its wire |
| adadf832 | One unit of each lane on which the witness saw a flight given up |
| 42bdd86e | Stands, by reading alone. Nobody can take a bundle before its mark, so a lost record costs what an unwritten one does. `mark-before-the-source` and `leave-before-durable` break the rules that this rests on |
| cce74a1d | Stands, by reading alone. A freeze only brings a payment's timeout forward. The simulator demands an end with no freeze |

## Confirmed

| Commits | Why |
|---|---|
| c25f1510, 06cceff2, 6ae17947, 001a6d3c, ccb97e54, ce94d615, f6d96027, 853b95a1, cb3e8784, ce278649, 5ca357a0 | Stricter. 06cceff2 removes the checker's excuse for denied bundles, and cb3e8784 lets its script fail again: both were open in the [seventh reading](changed-checks-7.md). |
| 7fb229c4, 01df2b67, 99c9bc05, 39fef6b6, 79cecec8, 30f0e73b | The check or the lab's liar was wrong. Each new case rests on the plan, the network or the witness, and balances stay exact. |
| 279df334, e2923fab, 8d458caf, 1c48b784, 8f281505, e4271c3c, "Port the end of a payment for which room never comes" | The same demand through a changed interface. |
| eaf8d6d7, 1d87dbcd, "Space rounds closer on a machine with room…" | The product's rule changed, and the new outcome is pinned. A customer who cancels no longer gets every cent back. |
| ced79244, 593f4191, 72024225, 1b210b42, 0b1c4308 | Only the set-up changed, so that the test meets its subject. |
| c8435ebc | Lanes are compared 2 s later, exactly and without `due`. Customers' balances are still compared at once. |
| 65d444da | The 1.6% is the histogram's bucket, and is allowed on one side. |
| a2e6a021 | The model keeps its properties and both faults of marks, and gains three worlds. It has no notices, and CI does not run it. |
| a1168973 | It lists an open bug, and excuses no script. |

The other commits only add tests, follow a renaming, or change no check.
