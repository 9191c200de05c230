# A key's life

At 7ee4699c a request that waited for approval had no key as far as the rest of the node knew. Lookups, lists and guards against repeats missed it, an account's own token could use its key, and a rejection left no trace. An approved request also took a path of its own, with fewer checks.

## One lookup

Every request now passes `node/intake.rs`, whoever makes it. A key is free, waits, was rejected, or has been used, and only a free one is judged on today's balances. A repeat is compared with the stored request, and not with a hash of its description, which could change with a release. A hub makes the same lookup in `Oversight::judge`.

| Choice | Why |
|---|---|
| Only a rejection is final. Taking back and cancelling by key count as one | Nobody has said no to a request that expired or went stale. A restore must leave the key free, since the lost books may have paid it |
| A rejection is an unlisted row of the history | A `failed` payment in its place would serve payments alone, and writing one may need the store. Until a node's first rejection, no payment looks for such a row |
| No new error code | Programs that know 7ee4699c's codes read `forbidden` and `not_found` rightly. `error.rejection` says the rest |
| A refund, release or return has no key to reject | It can be made only once, so a final rejection would strand its money. Asking again is a new request, which an allowance with room lets through |
| Waiting payments have a list of their own | `pending` means that money is reserved and a timeout runs |

What the API checked before a wait is checked again in the round that acts, as a `Proviso`: an account's token, and a file's edition.

## One path

A payment to a URL is stored in its caller's words. The plan was to mark it approved, and let the node ask the URL afterwards. That takes two commits, a start that resumes it, and an approver who hears "approved" of a bill that turns out to be paid. Instead the approver's own request asks the URL, and then approves and pays in one commit. Such a payment is therefore never a row of a file. Those that 7ee4699c made rows go stale when their file is approved, and the approver is told.

A file of settings shows its approver every change, and the last version that changed any of its entries. The old rule, that other words make a request stale, then holds it to its version with no new field.

## What is left

- A staff or admin token that 7ee4699c revoked may be unknown.
- An account that is reopened may get the token that it had when it was closed.
- A row that is taken out of a waiting payroll still waits, as a pending one would go on.
