# Checks that were changed after 103faf8e

Each part was read by a second reader who wrote none of it, from diffs and sources. Commits are named by their subjects.

## Set-ups, approvals and mirrors

| Commit | Verdict | Why |
|---|---|---|
| Sign each status alone, as 7ee4699c stores, sends and publishes it | As strict for what remains | It deletes one unit test, of statuses signed together, with that feature. The test also had a group of one, and refused an altered status: that part is not replaced in this commit. |
| Demand again that no invoice is overpaid at all | Stricter | The allowance of 0.02 USD during an upgrade is gone. |
| Pass over no backup, however slow or dead its store | Stricter | `trade` counted an outside payment only if the product said that it had passed over no backup. It now counts each one made while the journal has a backup. The script must also see `backup off` take effect. The shadow only forwards two new methods. Nodes now lose their backup at the script's end, as hubs did, so no world goes on with a node whose store is dead for good. |
| Lose an outside payment by `backup off`, not by a dead store | Stricter, with one demand reversed on purpose | The demands on the repeat are unchanged, and two of the three add "nothing leaves first". "A dead store must not stop the payment" is dropped, which is the fix itself. `restored-outside-payment-is-paid-twice --store-down` now tests `backup off`, and not an outage. |
| Record that acts wait for the store | Stricter | Three scripts leave open.toml, and must hold. |
| List every known bug in the README | As strict | Only comments in two open.toml files. |
| Wait until a bundle has left its relay before freezing it | As strict | Only set-ups change. Each keeps its threshold and its time, and `count > 0` becomes `value > 0`. No verdict changes. |
| Upgrade from 7ee4699c under the checker, with every check on | Stricter checks, **weaker coverage** | The drift check, remittances, their doctors, the fourth mirror and a twin's exit now apply to an upgrade. But CI no longer upgrades from 0873548 under traffic and faults (C21). Only fixtures and single scripts cover that. Left over: `takeovers.py:22` still knows 0873548's waits, and `customers.py:148` still has an exception for "the previous release". |
| Record what 7ee4699c stores, with backups, approvals and an overdue flight | Stricter | It adds version 4. The skip of `/approvals` touches only a path that the new fixture records, and a new test compares those. That test drops `state` and accepts `recent`, so **it would pass if the upgrade cancelled all four requests**. It should demand `waiting` or `expired`. The new script approves one payment only. The chmod in run.py changes no verdict. |
| List fourteen bugs of clients and connectors | No existing check changed | New files only. |
| Give no --account to commands for the whole node | As strict | The same token, requests and exit code 3. The option was ignored. |
| Give a key one life, from its request to its end | Stricter | Three new tests, and more names. Two helpers unwrap `Provided`. The four new refusals map to F00, as `Forbidden` and `Waits` did. |
| Let keys wait together in the random world | Stricter | A rejected credit must stay so, and a new script and a MUST_HAPPEN are added. Both people gain `payments` (the message names only the clerk), which loosens no check in the diff. |
| Keep a hub's rejections when its policy ends | Stricter | Entries only leave open.toml. |
| Prove reads by the mirrors, follow a moved mirror, and stop a twin | Stricter | Two new tests, and no old one changed. |
| Make two tests of takeovers independent of the order of dialling | machines.rs: as strict. witnesses.rs: **slightly weaker** | machines.rs keeps its assertions and starts its clock at the reconnection. Its new loops have no bound, so a slow redial passes and a missing one hangs. witnesses.rs now starts a fenced instance again after 4 s, so a needless fencing in those 4 s passes where it could fail before. The program does restart so, any other halt still fails, and the 8 s stay. That is defensible, but "their demands are the same" overstates it. |
| Answer an order about the journal only once it has committed | Stricter | Twelve entries leave open.toml, and no script changes. |

The test of an emptied mirror was put back as it was, and the product mended. The two other remarks on tests were taken up.

## Outside receivers and flights

| Commit | Verdict | Why |
|---|---|---|
| Send no packet again that an outside receiver may have | Stricter | Three new interop cases. No old one changes. |
| Expect doubt where tests had a lost packet sent again | As strict | Each demands section 4 exactly, with the amount received pinned. The cancelled case also pins `in_doubt`, and the wrong preimage must be refused. Four new cases. |
| Keep three promises about prices | Stricter | Two new tests only. |
| Give no final answer while an untried route could do | As strict | A mock's signature only. |
| Let only a Fulfill make a flight lost | As strict | Both broken rules move with their code, and break the same two things. |
| Expect unanswered or overdue where tests had lost without a Fulfill | As strict | The same sums under section 5's names, and `reserved` too. The write-off test's rest is pinned to the measured drift, under a cent. Small gap: closed-lane-completes-* no longer reads `lost`, so its control would pass with 100 lost. Add `reserved == unanswered`. |
| Teach the worlds and the checker the rules for doubts and losses | **Weaker** in three places, stricter in others | Stricter: exact `lost`, no link resets, the minimum with the fee. Doubts follow section 4. Weaker: 1 to 3 below. |
| Record the fixes to outside payments, flights, prices and routes | Stricter | Scripts leave open.toml, so they must hold. |
| Expect T00 for a client's BTP Error | As strict | One code is still pinned, and it is section 4's. |
| Let a packet that never arrived stay in doubt in the test of causes | **Weaker** | 4 below. |
| Run 350 random worlds, of which the first 140 are as before | **Weaker** for coverage, stricter for violations | 5 below. |
| Record what the rule for doubts costs | No check changes | |
| Move the broken rule for votes with its code | As strict | The same fault. Its unbroken branch is now the real code, which is better. |

"Give the checks of doubts and losses their strict forms" followed.

## Restores and clients

| Commit | Verdict | Why |
|---|---|---|
| Let nothing that came with a restore move by itself | Weaker in one place, stricter elsewhere | Stricter: `lost_window.rs`, two more `MUST_HAPPEN`, new tests, and `restores/open.toml` goes. The edits in `tries.rs` and `totals.rs` only follow a name and a field. **Weaker:** `Stage::send` swallows `NotBackedUp` for any request, even at a sound store, and repeats it outside `insist`'s time limit. Before, `must` failed on a final refusal, or on a temporary one that outlasted `PATIENCE`. Rule (e) allows this refusal only with the store down. **Strict form:** as for `HubDown` in `hand_in`, fail unless that node's store was down or slow, or the node struck, since the request. Repeat it through `until`, so that the limit holds. Also, `LostWindow::fill` runs between `Pieces::send` and the destruction, so only 1 in 3 of a node's destructions still comes at once amid pieces: call `fill` before `Pieces::send`. The new `repeat` passes a refusal, `pending` or `abandoned`: await its end and demand `complete` |
| Release what still waits after a restore without a backup | As strict | It demands rule (c) exactly: nothing can be taken on the sender's word after a restore without a backup. After the release of that one remittance, every old demand stands |
| Let a bill's payment wait for a store that takes no point | Weaker | Rule (a) excuses a payment only while its store fails. `waited_for_its_store` never looks at the store: it believes the node's own `stored_at`, and `None < Some` also excuses a run that has stored nothing. So a node that never asks a sound store for its point passes, as does any payment that fails before its first attempt and before the next point, for whatever cause. **Strict form:** also demand that the world had that node's vault down or failing since `payment.at`, that `state == Failed` and `sent == 0`, and that its failure is `AWAITS_STORE` |
| Let the repeat of a revocation wait for the backup too | Weaker | `atomic.rs` is the same. `dead-store-stops-no-remittance.py` demanded that `token revoke carol`, repeated once the store is back, exits with 0. It now runs `token reset` there, so nothing checks that a revocation is ever confirmed. In fact it exits with 3: see revocation-is-never-confirmed. **Strict form:** demand `[4, 4]` with the store down, and then 0 of both `token revoke carol` and `token reset` |
| Follow the renamed key of a row's try | As strict | A name only |
| Call a repeat's outcome unknown while its node is down | Stricter | One more assertion, and a script leaves `open.toml` |
| Outlast a long line in a batch, and a busy server for a callback | Stricter | A new unit test |
| Refuse a cut last cell and a failed formula in a file | Stricter | Cases are only added, and scripts leave `open.toml` |
| Journal which balances packets have moved | Stricter | A script leaves `open.toml` |
| Export each entry of a history in one period | Stricter | The same |
| Count all of a refund's tries in its exit code | Stricter | The same |
| Let a file's paid rows speak before its new ones go | Stricter | A new test, and three scripts leave `open.toml` |
| Complete a wallet's incoming payment after a restart too | Stricter | A script leaves `open.toml` |
| Name the bookmarks that a webhook keeps, in place of their count | Stricter | It names exactly three kinds, so a refused event that is left still fails, and now so does a wrong kind |

"Give three checks of restores their strict forms" followed.

## Overload

| Commit | Verdict | Why |
|---|---|---|
| Name the bookmarks that a webhook keeps, in place of their count | Stricter | It names all three marks where it counted two. A leftover mark still fails it. |
| Keep the node's window from learning a surge's queue | **Weaker** | Three tests in `node_window.rs` are now handed the distance (`link_ms`), which the window had to find out before. `a_full_machine_that_keeps_up_refuses_nothing_however_far_its_payments_go` now covers only a first link that is half of the whole trip. `nor_for_long_once_its_payments_go_much_further` has `link_ms: 200` from its start, so its target is 1 s before any payment takes 600 ms, and it tests no adapting. **Strict form:** keep the assertions, and run both also with `link_ms: 5` (far receivers behind near peers). The new surge test is a gain. It also took `rolling-restart-collapses-a-busy-mesh` off `open.toml` unfixed; a later commit puts it back. |
| Keep one account's dust from shutting out the others | Stricter | One new test, and its script must now hold. Nothing existing is eased. |
| Wait longer for a Fulfill whose commit is slow | Stricter | Three new tests, and its script must now hold. Gap: none has a swap, or an older node more than one relay back. |
| Teach the witness the extra time after a Delayed | **Weaker** | Some easing is needed, but the witness gives 5 s to every flight that a `Delayed` names. The engine's rule gives none if the word comes after the deadline, if the source is a client or a peer without `DELAYS`, if the destination is no Tallow payment, or if the flight is of the last run, and it caps the sum at 15 s, or 6.5 s for a swap. A node that broke any of those was caught before, and passes now. **Strict form:** in `Flights::delay`, move `latest` only if `stage == Flying`, the last round was at most `latest + GRACE`, the flight is not revived, its destination has `PAYMENT_MARK`, and its source is an own payment or a peer whose Hello had `DELAYS`. Then `latest = max(latest, min(latest + EXTRA_TIME, sent_at + (LONGEST_SWAP_EXPIRY if it converts, else LONGEST_EXPIRY)))`. |
| Take a line that has become slower as it is | Stricter | One new test, and its script must now hold. |
| Fail at once a payment whose packets are too small to show a rate | Stricter | Its script must now hold. |
| Refuse payments that wait behind a crawling corridor | Stricter | Its script must now hold. No test guards the other side, that outages give no `busy`. |
| Keep a quarter of a lane's count from packets worth next to nothing | Stricter | One new test, and its script must now hold. It also took two unfixed bugs off `open.toml`; the last commit puts them back. |
| Fill a lane's slots with packets that pay | As strict for paying packets, slightly **weaker** in cover | Every assertion stays, but nothing at this level now pins the share of a peer that floods with free packets, the case that the test had. **Strict form:** loop over `[(Amount::ZERO, 11), (units(1), 14)]`. |
| Keep a packet whose answer its sender had the receiver forget | **Weaker**, slightly | `most_brought` is an upper bound on what may be credited. After an early Forget from any peer, it now keeps a packet even if the node's first and true answer is a Reject, so a node that rejects such a packet and credits it too passes. **Strict form:** note a Forget only from a peer that is not honest, and keep the packet only when the Reject is the "never arrived" answer to a later `Open`. Any other Reject removes it as before. |
| Record the fair split that lost, and the rolling restart that still loses | As strict as at 09fef086 | It lists again as open a script that was open before the range. The script is unchanged. |
| Record two fixes that may cost deliveries at the peak | As strict as at 09fef086 | The same, for two scripts. |

"Make four eased checks strict again" followed.

## Hubs

| Commit | Verdict | Why |
|---|---|---|
| Believe no unproven hub, and make all its lost movements again | Stricter | Existing unit tests only gain `decisions: None`, and `days.rs` only shares two helpers. It adds the world's `bank`, an entry of `MUST_HAPPEN` and unit tests, and takes 30 scripts off `open.toml`, so they must hold. |
| Expect a lost withdrawal to be ordered again | As strict | `lost_books.rs` demands 10(d) by exact figures, as it did the old rule. `hub-after-accept-loss-is-shunned` demands exactly one warned withdrawal of 7.00 in place of a surplus of 7.00. The other three get their surplus another way, still need exactly -300, and keep their verdicts. |
| Set three tests up for a hub that shows nothing until it is proven | **Weaker** (`upgrading.rs` only) | The two scripts are as strict: one vouches after both parts of its verdict, and the other only changes its set-up. But the upgrade test demanded that the upgraded hub *still* waits once all but Dora have called. It now looks and vouches before any node has started. A hub that drops Dora from an old release's roll, or ends its wait at the first caller, now passes, and no upgraded node meets a waiting hub. Section 10 needs only that the nodes are not *awaited* before the vouch. **Strict form:** launch the hub and all nodes but Dora without awaiting them; wait until the hub's status waits for Dora alone and says `tallow vouch`; vouch at the hub only; then demand that each node gets ready by itself. |
| Have the world's operators vouch for nodes at a restored hub | **Weaker** | Every node had to leave its doubt by itself. 10(c) excuses only one in doubt whose *every* hub has accepted a loss since its mark. The world now vouches for each node with *any* hub in `act.put_back`, without asking whether or why it waits. That includes a node with a second, sound hub, one that restarted after it had the restored hub's mark, and one whose hub was only copied. A missed `Proven` or a stuck `NoWitness` there is hidden. **Strict form:** note each hub's accepted losses, and when each node last had that hub up. Vouch only for a node that waits, and each of whose awaited hubs has accepted a loss since then, and `ensure!` that `vouch` returns true. All others must serve with no operator. |
| Follow four changed answers of a hub | **Weaker** (`backups.rs` only) | `formats.rs`, `settings.rs` (an exact code, and the same final balance) and the script's wait are as strict. In `backups.rs`, `cash` is a *new* withdrawal, not one of the lost window. The test demanded exit 3 and the words `tallow restore --finish`, and now takes a bare exit 0. 10(e) lets only *lost* withdrawals in before the finish, and "as may have been paid". The test demands neither: see `new-withdrawal-is-booked-on-restored-balance.md`. **Strict form:** make one `ledger withdraw` in the lost window, and demand that its repeat is booked once before the finish, with that warning. Keep exit 3 and `withdrawn` unchanged for a withdrawal that is not declared a repeat. |
| Hold a restored hub against its bank, under load and with 7ee4699c | Stricter | A new script only. |
| Tell a restored site that its standby is gone | Stricter | One script leaves `open.toml`, unchanged. |
| Send small bursts after the world's crowds | As strict | The old bursts, checks, seeds and thresholds stay, and the new payments enter the same sums. The count of second copies is easier to reach only because more really happen. |
| Let a blank hub's progress be the default one | As strict | It changes no check. |

"Make three checks of restored and waiting hubs strict again" followed.

## Stores

| Commit | Verdict | Why |
|---|---|---|
| 4eb04a1a Let no unreadable row stop the node or hold up other money | Stricter | Four new scripts, and no existing check changes. |
| 01562ed8 Keep the archive at every copy, and take no answer of a store for proof | Stricter | The world now loses the store along with the disks, and demands a start. The removed counter asserted nothing. `Extent::Needed` is what `restore` uses. No world has a floor any more, so only the `--released` scripts cover floors. |
| 5d6a942b Run three stores' scripts on history that 7ee4699c moved too | Stricter | The plain forms are unchanged, and each gains a form. |
| e496155c Expect rows to leave the disk, and the archive to stay | Weaker in `tests/history/hour.py` (patch 1). The rest is as strict or stricter | `hour.py` subtracts the archive and puts no bound on it, so an archive that is dropped, or grows tenfold, passes. The new rule is "about 190 bytes a payment at every copy". Elsewhere, "dropped" became "whole" as exactly, a lost store must now lose nothing, and the old checks run under `--released`. The 60 s for dropping rows after an empty disk follows from the new rule, and stays 0 under `--released`. |
| 72cea7c7 Ask again with long pages when a listing lacks its end | Stricter | 19 excuses go, and a script is added. |
| 2c21d630 Let the scrub pass an idle journal's new slices | As strict | It changes no check. |
| bd890100 Keep the refusal of the right store open | Weaker than its parent (patch 2), as strict as 15834480 | The excuse covers the whole script, so its fixed half (the empty store is refused) is unguarded too. It is honestly listed. |
| c77078c3 Release a remittance after a restore without a backup, in the test of advice | As strict | It still demands the advice and `taken`, and adds a refusal before the release, by the plan's rule 2(c). The refusal's reason is not checked, but the release that follows must succeed. |
| e7e82f17 Allow no fencing in the test of an emptied mirror, and tighten two others | Stricter | The same 8 s without restarting a fenced instance, a bound on the redial, and a state that must be `waiting` or `expired`. It stops comparing `ended_at`, which an expiry must change. Only "a waiting request has no `ended_at`" is lost, and the state's check outweighs that. |
| 84c0e8f0 Run the scripts of overload after the other stages, and simulations apart | As strict | Each case has one size, each size has a stage, and the six parts cover one deterministic order. Failures of both plans are kept, and a failing `lint_builds` fails the run. No threshold changes. The scripts of load get quieter cores, which no check relied on. |

## Remittances, and the strict forms

| Commit | Verdict | Why |
|---|---|---|
| Give the steps for upgrading from 7ee4699c, and record the check of clients' requests | as strict | Documents only. |
| Schedule the new slow scripts first | as strict | `times.tsv` only schedules. |
| Give the checks of doubts and losses their strict forms | stricter | `unanswered` has a lower ceiling, the edge's sum is checked again, 3 events become 8, an `abandoned` needs a write-off and a cause, and both scripts demand more facts. Nothing is dropped. |
| Book the part of a swap that a closed lane leaves unanswered | as strict | `one_way_line` moves unchanged. One new script. |
| Say what a receiver's total shows, and let no small sum undo a refusal | as strict | Only new scripts. |
| Narrow outside packets by the rate that the receiver shows | as strict | Only new scripts. |
| Give a remittance one outcome, and take no return before its status | stricter | The world demands the cover after any `returned` and after a timely grant, where any plain cancel excused it. Other edits fill in new fields. It still follows only `complete` payments, and never returns with `seen: Waiting`. |
| Keep the console's decisions, edits and keys true to what was seen | stricter | One more assertion, and new tests. |
| Record the fixes to remittances and the console | stricter | Entries only leave `open.toml`. |
| Expect exit 3 for a remittance that is back, in the guide's test | as strict | The same words, with exactly the exit code of rule 6. |
| Move the broken rule for half payments with its code | as strict | The same fault, still at the head of `pay`. |
| Keep a payment's outcome with its history, so that imports go one way | as strict | No check changes. |
| Record the second readings of changed checks | as strict | Journal only. |
| Add six scripts that show faults around restores | as strict | (`restores`) Only new files. |
| Open the lost window of these scripts by `backup off` | as strict | Rule 2(a) closes the old window. The same payment is lost, and the verdicts are unchanged. |
| List eight open bugs of restores | as strict | Imports are sorted. `open.toml` excuses only scripts that are new on the branch. |
| Add the open bugs of restores to the known issues | as strict | README only. |
| List twelve open bugs of restores | as strict | (`tries`) Twelve new scripts, and their entries. |
| Give three checks of restores their strict forms | weaker | Stricter for `NotBackedUp`, the repeat and the revocation, but two things go. (1) A bill's excuse no longer needs "no point stored since its order". One failed call, which the store makes at random, now excuses a payment that stayed asleep after a later point or `backup off`. (2) Pieces now always follow `fill`, so either the store is down before the first, or the site dies at once. No point is forced amid them any more (the freeze did that), nor has the rest time to arrive in the lost window: the case of 2(c) and `OnlyPieces`. Patch 1. |
| Leave a lost try's key to the order that arrived | stricter | One new test, and seven entries leave `open.toml`. |
| Book no new withdrawal at a restored hub, and bound arrears | as strict | (`ledger`) Exit 1 becomes exactly 3. New entries of `open.toml` are for new scripts. |
| Declare the operator's repeated withdrawal in two checks | stricter | The same verdict with `--again`, and an undeclared one must be refused. But `hubs/unread-lost-withdrawal-is-not-listed.py` still repeats without `--again`: run it before merging. |
| Make three checks of restored and waiting hubs strict again | weaker | Stricter for the vouches, Dora and the withdrawals. But `a_destroyed_hub_comes_back` now always turns the backup off, so it no longer destroys a loaded hub whose keeper runs, and `MOST_LOST_MS` measures only the test's own pace. Patch 2 keeps both. |
| Make four eased checks strict again | stricter | (`surges`) Every old case stays, and the witness excuses less. |
| Grant a delayed Fulfill's extra time from the sender forwards | stricter | One more assertion. The witness is unchanged, and so still allows a relay its time at `Delayed`, where the new rule needs the source's `Extended`. It should learn that frame. |
| Tell distance and outages from an overload | as strict | The model calls `Distance` as the product does. No assertion changes. |

Both patches of that reader were applied, as was the one for `hour.py`.

## The last reading

| Commit | Verdict | Why |
|---|---|---|
| List the open bugs, with two more scripts of the uneven split | Expected failure, within the rule | Both scripts are unchanged, and the README lists `loans-skew-short-accounts`. But its row names neither new case, and `eight-short-nodes-starve-a-lane` exits with the same 1 for an audit violation, which the mark can now hide |
| Let the checker compare a payment's outcome with an older release's answer | As strict | The new `outcome` is left out only where it equals what the other fields imply. Those are still compared, and any other outcome stays in the comparison |
| Put back what two strict forms had dropped, as their second reader asks | Stricter | A failed bill is excused only if the backup is also behind the payment. Pieces are sent before or after the lost window is filled, half of the time each. A hub is restored with its backup on as well as off |
| Follow a payment's outcome and its returned fee in three older tests | As strict | Each demands a new exact value: what came back plus its share of the fee, exit code 3 with the same text, and `arrived` where the earlier answer has no outcome |
| Try no cancelled row again, and list four open bugs of remittances | Stricter | Five scripts are new, and no older one changes. Four are expected to fail. The README lists their bugs from the next commit on |
| Expect one demand of the test of a full core to fail, and list its bug | Expected failure, within the rule | All four demands stay. The failing one comes last and only its message is accepted, so the other three still bind. The README lists the bug. A rise above 39 bad payments would not show |
| Give the broken rules the whole machine, after the timed stages | As strict | Only its cores and its turn change. Its failure still fails the run |
| Expect three seeds of the random world to fail, and list them | Expected failure, within the rule, but the README now says too little | All 350 worlds run every check, and exactly 74, 86 and 109 must fail. Only seeds are compared, so another violation in those three, even a loss, would pass: pin their messages. The README's new row drops the five older seeds that the script still lists, and omits seed 261, where a loss of 19.74 USD is not ruled out |
| Spoil the two postings of a retired hub's return, under a script of their own | As strict | Both faults of both postings must still trip the same assertions, in a new script in place of a random world |
| Leave a posting of a constant zero out of those that are spoilt | As strict | The pattern leaves out one posting, a literal zero in `funding/own_doubts.rs`. `spoil_posting` returns a zero untouched, so its two trials injected no fault and could never be caught. With any other amount it is tried again |
| Expect the other peer's slot after either flood | As strict | Paying packets still need exactly 15. Free ones need exactly 12: the asserted 11 and the other peer's one. The earlier 15 was a slip for that case |

These verdicts come from reading alone. Nothing was built or run.
