# Checks that were changed after 63bbff22

Read up to 774a577e by a second reader, who wrote none of those judged here. From diffs and code, and with the engine broken on purpose where the table says so.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Reason | Strict form |
|---|---|---|---|
| 217dc0eb | `accept-loss-in-hub-outage-stops-receipts.py` | The script stopped using `accept_loss`, which behaves as before. The second release's guide calls for it when two copies are lost. With both mirrors emptied and the hub down, that release carries payments, and this one refuses them. | **Done** in 7092a7fd: the bug is [open again](bugs/accept-loss-in-hub-outage-stops-receipts.md), with that case. The changed script is now `vouched-books-wait-for-no-hub.py`. |
| b4cba2cf | Witness, a maker's question with no live price | The old check was wrong, since a question begins nothing. A maker that is broken to send such a repeat with a live deadline is still caught, at seed 21. But once any copy had left, the question's own value counted as an offer. Could hide: a maker that pays more than its first copy, with no price. | **Done** in abe6f436: a Fulfill for more than a priced copy offered is a stale swap. No seed fails. |
| 217dc0eb* | `new-deposit-hides-hubs-loss.py` | Its shared set-up restarted the node, and returned whatever was held. Could hide: a repeat that is wrongly held, or a fault that a restart clears. | **Done** in 1a5344bc: only the case of the last release does either. The script holds. |
| 693987e2 | `cents.rs`, an exact amount | The new amounts show the bug, but the old ones were not wrong. | **Done** in 0302df5c: both run, and hold. |

None is left doubtful.

## Confirmed

| Commit | Check | Reason | Could hide |
|---|---|---|---|
| cb0f646e | The lab's measure of a fair split | It is the form that the [fourth reading](changed-checks-4.md) asked for: parts come from the plan, and the quarter and 0.95 stay. The node failed it until it was changed. | A part leaves out what the lane carries, so a busy lane's demand beyond its weighted part is not seen. |
| edb26641* | `maker-passes-money-as-own-swap.py` | The limit on the balance is the same. A refusal passes only if it names the screening, and the control must complete. | The control now trusts the maker. An honest swap through a lone untrusted one is refused, which the changelog lists as a break. |
| cb97778e*, 217dc0eb | Tests that make a hub's loss good | They follow the guide's `make-good:` key, with the same sums. The second release listed no losses. | An unmarked deposit works a maker's position off. The loss then stays listed. |
| eb6d8826 | `blame.rs`, questions' stakes | The upper limit now counts flights too. With `may_ask` broken to allow everything, it fails. | Nothing new. |
| 33b36a18 | An address with no port | The old check stopped an upgrade. A reload and a first start must refuse it, now for peers too. | The test no longer demands the line's number. |
| 0d2f38b1 | A decimal comma | Stricter: three more rows are refused, and the one that was accepted still is with `--decimal point`. | Nothing new. |
| 9769c746 | A written-off return | Stricter: the command's advice must work too. | Nothing new. |
| 444dd0eb | Set-ups retry a 429 | As the manual tells clients to. `api` still gives each answer as it comes. | `put` and `wire.pay` pass over a needless 429 of under 10 s, also outside set-ups. |
| 25bdd495, 9901b683 | Waits in three set-ups | They wait for the state that the case needs. The limits of the checks are the same. | Nothing new. |
| dec9de02 | The lost books' control | It opens the account whose history the check reads. The case is the same. | Nothing new. |
| 45160dfb* | A mirror's report, byte for byte | One more byte for a new field. The report for an old client is the same. | Nothing new. |
| 5c319fdc* | A standby learns of a replaced token | It calls the method that now does this, and demands the same. A new script covers the call. | Nothing new. |
| a5af0e1e*, 217dc0eb | Exit code 4, and a lost payout | Added demands. Each old one stays. | Nothing new. |
| 044aea32*, d65fe769*, 217dc0eb, fec326bc | Scripts' shared set-ups | The same cases and demands. Two swaps state a minimum of 75 for 90, which their check of drift does not use. | Nothing new. |
| 32780602*, 4a0039a5*, 30f92439*, b54b1bb0*, fcf069b2*, da6bdfc4*, 283059be*, b77b7826 | Tests' helpers, and the checker's record | Moved, renamed or given more fields. | Nothing new. |

36779d2d changed no check: it undid a fix, and listed its bugs as open. New tests and scripts were not judged.

## The witness had fallen behind

Six seeds broke a rule, and their frames show the node to be right in each. `found.rs` pins them. This reader made these changes and abe6f436. Another read their diffs, and confirmed them.

| Commit | Seeds | What the frames show | The witness now |
|---|---|---|---|
| 49acca49 | 515, 814 | A relay with no room asks with a deadline of 1 µs, and is answered within 25 ms. The witness took that deadline for the expiry. | Treats it as any question. So it also counts against the caps. |
| 873c011d | 1896 | A relay rejects a bundle. It comes again as a question 5 s later, and is met 150 ms after it leaves. The witness held it to the deadline of a duplicate from before the Reject. | Pairs no forward with a copy that has been answered. |
| faeb87ef | None | Since ef941f71 a relay's question lasts until 15 s after its start. The witness still gave it 1.5 s. | Takes a Fulfill as timely for that long, and counts the question against the caps for up to 6.5 s, not 0.5. |
| 14f99e83 | 2080, 2128, 4006 | A relay asks about a repriced repeat at its first amount, counts that, and keeps its usual fee. The witness took the fee from the repeat. | Allows an earlier copy's amount in a question, if the Fulfill counts exactly that. A relay that is broken to count the repeat, or to give less, is caught. |

Seeds 2,001 to 8,000 then broke nothing.

One gap is older than these changes. A repeat that waits for a link, room or a price leaves on a timer, and the witness may then not know its cause. It checks neither the fee nor the price of such a forward.

## A broken rule that its seed no longer met

`revive-packets-unchecked` was missed on the one seed of `full-lanes.toml`. A trace of the broken build showed that it sent no bundle over a cap there, so the audit had nothing to find.
It catches the fault on 11 of the first 12 seeds. The check now runs the first four, each of which must also be clean unbroken.
A second reader found that looser than before, since any one seed would do. Three of the four must now catch it.
