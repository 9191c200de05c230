# A restored hub's arrears

## What an unproven hub may say

A hub that was old, or waited for its nodes, stopped only money. It still listed withdrawals, confirmed revocations and ended its nodes' doubts. Now it has a short list of what it does serve, in `crates/ledger/src/proof.rs`.

A node in doubt takes the word of a hub that is proven and has accepted no loss since the node's mark. It also takes that of an unproven hub whose last doubtful start came before the node's mark: that hub has heard all that any later books said.
Without this, one absent member would keep out every node that restarts during the wait.

A mark counts decisions beside money. The count has its own seal and follows the mark in the frame, so nodes and hubs of 7ee4699c ignore it.

## Lost movements

The plan was to make lost top-ups and payouts again in their first order. That needs a log of every top-up, and is still not enough. In the case that showed the bug, the node spends 300 over a hold during the outage, so no order of the two payouts of 900 can be paid.

**The rule: each node lists what it has yet to pay and to capture, and the hub carries out together all that leaves no account overdrawn.** Order then does not matter. If every node is solvent and there, everything clears at once. So no money need be saved for a lost payout, and one that waits holds up nothing.

- A hold's debt is paid only as far as its payer has listed the top-up and its payee the capture. So the hub does nothing that was not ordered.
- An account that would be overdrawn loses its last debts, until none is. That is linear, and may miss a subset that could clear. Ordinary batches still pay whatever a node can afford.
- The ledger refuses any overdraft, on replay too. So an account gets an advance, which it repays in the same commit.
- A list ends with its connection, so no order of an earlier connection can act later.
- The hub tells each payee what is listed for it. The payee leaves that out of `to_make_good`, if its trail has the line. It does not for as much as the payer has withdrawn since, or after the finish.
- A list has up to 20 pages. Each replaces the same page of the last list, so that two long lists are whole at the same time.
- Until the finish, the hub refuses no repeat for good. After it, a lasting refusal opens a review of a payout that was never answered.

A lost withdrawal is ordered again as `MoveAgain`, which the hub lists as one that may have been paid. A hub of 7ee4699c could not say that, so there it stays a surplus.

## What only the operator knows

Three fixes each took a missing record for proof, and each could pay twice. A key with no account may be mistyped, or its account may be lost. A payout on no line may never have been made, or its line may be lost. A failed withdrawal with no credit may be unsettled, or settled in cash.

**The rule: the node asks by a review, and moves money only if that is returned.** The return does the whole correction, under the payout's own key, so the operator books nothing by hand. It takes two people under a policy. See `crates/engine/src/funding/payout_doubts.rs`.

## What it cannot do

- A member that is away lists nothing, so its payees still show its debts as theirs to make good.
- Lines that 7ee4699c read have no record of a withdrawal's key, or of a deposit that went back.
- If the node has lost a withdrawal too and never saw its line, its repeat has no warning.
- `ledger fail` credits the member before the backup has it. After a restore that loses it, the withdrawal is listed with the warning, and the node lists the sum.
