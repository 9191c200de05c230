# Restores

Restored books acted as if they were the latest. Two rules replace that: **somebody off the site remembers each act that cannot be undone before it happens**, and **nothing that came from a backup moves by itself**.

## What waits for the store

[Backups](backups.md#while-the-store-is-down) decided that a store which is down stops no payment. That is reversed: a store that was passed over left nobody who knew of the payment, and a slow one was passed over in silence.
Payments outside Tallow, and money that the node sends back, now wait for as long as it takes. Payments between Tallow nodes, forwarding and top-ups never wait, since their other end knows a repeat.
`backup off` is the operator's way on.

Revocations, freezes and changes of limits act at once, and only their answer waits. So does that of a `take`. While the store is down, the sender's record of the signed `taken` stands in, so remittances are still paid out.

Outside payments that are asked for during a restore still wait for `restore --send`.

## The hubs count the exits

An exit is a payment whose repeat nobody would recognize: one that leaves Tallow, a return, or a later try. **A hub has counted each exit before it leaves, if any takes orders. Until restored books have found as many, nothing goes by itself that could repeat one.** The time of a repeat plays no part, and neither does the reason for the loss.

| Who remembers | Why not, or why |
|---|---|
| The store alone | It is down at `backup off`, and an old copy of it looks like the store itself |
| The hubs, but only `backup off` and each change of store | It was built, and is removed. It missed an old copy, and since nothing showed when the repeats were over, a day's timer ended the doubt |
| A list of keys at the hub | It would hold up only the lost keys, and need no word from the operator. But a hub on 7ee4699c would keep none, so the count would be needed as well. Not tried |
| **A count in the batch number that each hub already keeps** | It works with every release, and needs no new message |

The count may be too high: an exit that failed is counted, and so is one that was under way at a restart, twice. Then, or where there is no count, only `restore --all-repeated` ends the doubt.
A count that may be too low is given up: that of a hub which lacks proof of its data, or is retired before it answers. To let no count end the doubt [was built and rejected](bugs/old-store-hides-an-exit-that-no-hub-heard.md): the guide of 7ee4699c has no such step, so its operators' payrolls would stop after every restore.

It costs each exit a round trip to a hub, which must be one that the backup knows. While none takes orders, an exit makes do with the store, since payments go on during an outage. A node that never had a backup counts nothing.

## Tries

A refund, a return and a payroll's row give each try a new key, and a restore loses their count.

| Option | Why not, or why |
|---|---|
| Reuse the number of a try that never left | One that left and was closed by its date can be opened again |
| Close every earlier key before a later try | A round trip and a row for each earlier try, and a closed key does not say whether a later one arrived |
| Let the repeat take over the later try's id | Statuses and returns name the lost key, and a client that repeats both keys would pay twice |
| **The receiver keeps the number of the latest try that brought money** | No round trip, and one row. A repeat follows it without guessing whether a retry was ordered |

That number is not enough: a try may have gone to another node, and 7ee4699c neither sends nor keeps it. So **during a restore a try only asks**. The runs are repeated, each books what it finds, and money goes again only after `restore --finish`, and once no exit is missing.

| Option | Why not |
|---|---|
| A later try waits for the backup | It does nothing after `backup off`, or for what 7ee4699c did, and a dead store would stop remittances |
| A later try first tells the earlier receivers | The usual reason for another address is that the first is dead |
| List them with the undecided payments | The operator would have to find out by hand what a receiver can be asked |

The node cannot tell a row's first try by its key, so `pay --file` says so in a header. The command of 7ee4699c does not, so while an exit may be missing every batch only asks.

A try to the node itself has nobody to ask, since its receipt was lost with it. A refund in one method is simply made again. Across methods a price could end it otherwise, so it fails. A row [waits for the operator](bugs/removed-local-row-is-lost-in-restore.md): money that has come since could pay one that was refused at first, and the last file need not have one that was paid. The operator must release such a row before it is paid out.

After the finish, a try to the node itself [waits for the operator](bugs/late-local-try-is-paid-beside-its-retry.md) while an exit may be missing. So does the repeat of [a payment to it that the backup had under way](bugs/inherited-local-payment-fails-for-good.md).
Once the operator has charged one, [it is made or stays listed](bugs/freeze-fails-charged-local-repeat.md), and never fails.

## Letting what stays within the node wait for the backup

Most of the special cases are for payments within one node, whose receipt is lost with them. So one rule was tried in their place: **what nobody outside the site has seen waits for the backup.** [The patch](restores-local-waits.patch) makes the answer to a local payment, cancel or return, and to an approval, wait as that to a freeze does. It is not taken.

These are from one client in turn on two nodes, with a folder as the store, on a busy machine and at the first level of optimisation. Each is the median of a run, for three runs in turn.

| | As it is | With the rule |
|---|---|---|
| A remittance between two nodes | 48, 48, 48 ms | 48, 48, 48 ms |
| A payment within one node | 23, 23, 23 ms | 248, 247, 249 ms |
| The same while the store is down | 200 | 503 |

- It costs a remittance between two nodes nothing. But it makes a local payment ten times as slow, and a dead store then stops it, which the manual of 0.5 rules out.
- It replaces no code. The window is as open as before after `backup off`, `--accept-older` and `--without-backup`, with an old copy of the store, and with any backup of an earlier release. Restored books cannot tell most of these from an ordinary restore. With this rule alone, the scripts of the forgotten take and of the contested review still failed, and eight of twelve other cases of local payments could no longer be set up.
- It holds back only the answer. The payee's balance, its events and a look-up by key show the payment at once. To hold those back too would put the store in the way of every read.

What was built instead is narrower: [a refused step is noted, and holds later](bugs/take-repeated-after-charge-is-forgotten.md), and [the outcome does not depend on which of two operators acts first](bugs/both-ends-restored-pay-twice-unnoticed.md).

## Limits

These take a false word from the operator, or a repeat that the guide rules out:

- After `restore --all-repeated`, a lost key counts as new, unless it is [an outside payment's that was refused for lack of money](bugs/refused-outside-repeat-stays-in-doubt.md). It may also after `--charge` of an outside payment that had not been paid, which takes the place of one that had.
- A repeat that comes over a day after `restore --finish` can fail without asking its receiver. It cannot arrive twice under one key.

These do not:

- If 7ee4699c sent or received a lost payment, [a repeat for more completes](bugs/released-receiver-completes-repeat-for-more.md), and costs what was taken. A quoted or exact one completes whatever its amount.
- A lost receipt is known only to its payer and to whoever had the event. The credit for it can name it, which pays its invoice and lets it be refunded.
- [An old copy of a store hides an exit](bugs/old-store-hides-an-exit-that-no-hub-heard.md) that was made while every hub was down, if none came back before the node's loss.
- [A hub on 7ee4699c does not say that it lacks proof](bugs/released-hubs-old-count-is-believed.md). If it runs on old data, and that shows only after the node's finish, its count has been believed.
