# Checks that were changed from a2d9b1e on

Read up to 5b2701e by a second reader, who wrote none of them. From diffs and code. Nothing was built, and only the script that came back was run.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 158db9f | The lab's measure of a fair split, with operators' sizing | eased | Demand up to the hold limit was too much. But the limit now comes from the node under test, and a lane asks when half empty, not a quarter, which is the allocator's own trigger. Without that second change the index is 0.82, against 0.95. The product is unchanged, and the known issue was dropped. Could hide: a lane that is given too small a share of the capital, or is passed over while under half empty. | Work out each share from the plan, and keep the quarter. Meet 0.95, or list it as open. **Done** in 766554f: the old measure is back, and its miss is open as `shared-capital-looks-unfair`. |
| d0c9b85* | `old-books-take-payments.py`, replaced | eased | The new script follows the money further, but its control no longer demands a payment. Could hide: a node that takes none while its hub is down, though only its process restarted. | Keep both scripts. **Done:** the old one is back unchanged, and it and its control hold. |

## Doubtful

| Commit | Check | Verdict | Reason | Strict form |
|---|---|---|---|---|
| 620d736 | Witness, a replayed swap | doubtful | A replay may indeed count at its first copy's value. But in any run with a hostile node, whatever its act, every swap under an id now inherits the best value, even with other conditions and no restart. Could hide: a maker that owes an earlier swap's value for a new one under a reused id, if the next hop claims it. | Keep the conditions in the mark, and inherit only if they match and the maker has started since. |
| faf16c1 | The mesh's fuzz target, replay | doubtful | The old comparison failed on the empty input. But the last confirmed batch is left out even where it must be journalled, and lowest fees are left out whole. Could hide: replay that forgets the batch of a payout, or a lowest fee. | Demand a replayed batch between the last that moved money out and the live one. Demand that each live lowest fee that was journalled is among the replayed. |

## Confirmed

| Commit | Check | Reason | Could hide |
|---|---|---|---|
| a2d9b1e | Browser, the order of reviews | Two reviews of one millisecond have no order. The assertions are the same. | Nothing new. |
| 0eb4d9a | Browser, mirrors down | Moved to the end, word for word. | Nothing new. |
| ce6a071 | The mesh's fuzz target | It could not start, and took the version for the tag. | Nothing new. |
| 83c542f | Two scripts of the operator's charge | Each old case now ends with no charge, and another script demands that. The assertions are the same. | Nothing new. |
| e02d99c, 2aabb00 | Simulator, paying again past a liar | Stricter: a liar must stand on every way, and a seed is added. The assertion that tied the allowance to the open bug went with the bug. | A sender with no honest way may still need a stated minimum, if real fees exceed its slippage. |
| af6fded | `forks.rs`, a mirror with the latest books | The old wait ended only when that mirror was overwritten. Its archive must now stay the same, with commits in each of 20 s. | Nothing new. |
| 164243c | Seven scripts of floods | Sizes and limits are the same unless `TALLOW_FLOOD` is set. | One script now passes over a connection that is already closed at its end. |
| f95617a | `packets.rs`, a lane's unpaid packets | The same packets and limits, with the first node's new limit out of the way. `exits.rs` pins that one. | Nothing new. |
| 367f78b | `crowding.rs`, own payments | The set-up relied on a bug. The load and checks are the same. | Nothing new. |
| c9aa8fe | Witness, a swap that expired | Only a copy marked as re-sent inherits, and no more than the wire showed. | Copies are still paired by id alone. |
| 80e83e7* | `restarted-maker-owes-more-than-was-seen.py`, deleted | `found.rs` runs its seed, and allows no violation of any rule. | The seed may drift off the case as the engine changes. |
| a0183b4 | `reused-id-swap-not-counted.py` | Stricter: a maker that sells nothing no longer passes. | Nothing new. |
| 0aa6d82 | Audit, rule 6 | Stricter: the old sum stays, and each hostile node has its own. Allowances for clients and exact orders apply only under the new acts. | Nothing new. |
| 0aa6d82* | Witness, the F00 for a replay | It ends no bundle, as the protocol has said since 80e83e7. | The witness knows it by the engine's own test. Such a bundle stays among the unended, which excuse a loss. |
| 7569527* | `idle-floor-stalls-tiny-relay.py` | Stricter: 8 s for 20, and no longer open. | Nothing new. |
| 8a57d69*, 8f7a156 | Exit codes after a refused token | 3 says that no money moved, which a node that has not looked cannot know (O75). Each code is still exact. | 4 also means busy or no answer, and the message is not checked. |
| d0a2014 | A repeat of `unpaid pay` | The refusal was untrue. The credit must still come exactly once. | Nothing new. |
| 7136cd9 | Tests that make a hub's loss good | They follow the guide's new step, with the same sums. An unmarked deposit cannot be told from new capital. | A deposit without the prefix works a maker's position off. The loss then stays listed. |
| d0c9b85*, 2bbb70d, 5413719* | `outages.rs`, a make-good key, `rollback.rs` | Added demands. Each old one stays. | Nothing new. |
| ff59920*, 590e793*, 6883925*, e4ba8ae*, 6d25e6a*, f160c0d*, 25a70d3* | Shared set-ups | The same cases. The seed that `overload.rs` now states was its default. | Nothing new. |

## Also seen

- Every line that `open.toml` gained is for a new test. `freeze-stops-stream-receiver` has no script: its test is a `todo`, which can fail no run and will not say when the bug is gone.
- The checker, the existing scenarios and the verdicts of the existing broken rules are unchanged. New tests and scripts were not judged.

## After 5b2701e

Read up to ebb31ea, in the same way. None is eased or doubtful.

| Commit | Check | Verdict | Reason | Could hide |
|---|---|---|---|---|
| 766554f | The lab's measure of a fair split | confirmed | It is again what it was before 158db9f. | Its script is open, so it can fail no run if the split gets worse. |
| e105a57 | Tests that make a hub's loss good | confirmed | It undoes 7136cd9 and 2bbb70d with the fix that they tested, so the earlier demands are back. `new-deposit-hides-hubs-loss` keeps its script and is listed as open. | Nothing but that bug. The deleted engine test also had a sum that is made good too late. |
| e35e254 | `thin-capital-stays-busy.py` | confirmed | The new script of an open bug runs for 30 s, not 15, so that it shows the bug. The seed and limit are the same. | Nothing new. |
| c211a73, af15d45*, 7bbca8d | Shared set-ups, and a shorter line | confirmed | Moved, with the same cases and demands. | Nothing new. |

Seven more bugs are in `open.toml` with no script, so no run will say when they are gone.
