# Restores

Restored books acted as if they were the latest. Two rules replace that: **somebody off the site remembers each act that cannot be undone before it happens**, and **nothing that came from a backup moves by itself**.

## What waits for the store

[Backups](backups.md#while-the-store-is-down) decided that a store which is down stops no payment. That is reversed: a store that was passed over left nobody who knew of the payment, and a slow one was passed over in silence.
Payments outside Tallow, and money that the node sends back, now wait for as long as it takes. Payments between Tallow nodes, forwarding and top-ups never wait, since their other end knows a repeat.
`backup off` is the operator's way on.

Revocations, freezes and changes of limits act at once, and only their answer waits. So does that of a `take`. While the store is down, the sender's record of the signed `taken` stands in, so remittances are still paid out.

Outside payments that are asked for during a restore still wait for `restore --send`. After `backup off`, without a backup, or with one by 7ee4699c, nothing else guards them, so they then wait for another day.

## Who remembers `backup off`

| Option | Why not, or why |
|---|---|
| The store | It is usually down then |
| The operator, at `--finish` | The safe default would hold outside payments for a day after every restore |
| A new record at the hub | A hub on 7ee4699c would keep none |
| **The batch number that each hub already keeps** | It leaps to the next multiple of 2^40, and nothing leaves Tallow until a hub has confirmed that. Restored books see the leap. It also leaps at a change of store |

## Tries

A refund, a return and a payroll's row give each try a new key, and a restore loses their count.

| Option | Why not, or why |
|---|---|
| Reuse the number of a try that never left | One that left and was closed by its date can be opened again |
| Close every earlier key before a later try | A round trip and a row for each earlier try, and a closed key does not say whether a later one arrived |
| Let the repeat take over the later try's id | Statuses and returns name the lost key, and a client that repeats both keys would pay twice |
| **The receiver keeps the number of the latest try that brought money** | No round trip, and one row. A repeat follows it without guessing whether a retry was ordered |

That number is not enough: a try may have gone to another node, and 7ee4699c neither sends nor keeps it. So **during a restore a try only asks**. The runs are repeated, each books what it finds, and only then does `restore --finish` let money go.

| Option | Why not |
|---|---|
| A later try waits for the backup | It does nothing after `backup off`, or for what 7ee4699c did, and a dead store would stop remittances |
| A later try first tells the earlier receivers | The usual reason for another address is that the first is dead |
| List them with the undecided payments | The operator would have to find out by hand what a receiver can be asked |

The node cannot tell a row's first try by its key, so `pay --file` says so in a header.

A try to the node itself has nobody to ask, since its receipt was lost with it. In one method it is simply made again: repeated in its turn, it ends as before, and keeps its id. Across methods a price could end it otherwise, so it fails. Its retry has another id, so the operator must release it before it is paid out.

## Limits

- A run that is first repeated after `restore --finish`, or with the command of 7ee4699c, has only the receiver's number to guard it.
- If 7ee4699c sent or received a lost payment, a repeat for more completes, and costs what was taken. A quoted or exact one completes whatever its amount.
- A repeat that comes over a day after `restore --finish` can fail without asking its receiver. It cannot arrive twice under one key.
- A backup does not show that `backup off` followed it. A return that left after that is known only to its sender. An outside payment is paid again if it is first repeated over a day after the finish.
- A lost receipt is known only to its payer and to whoever had the event. The credit for it can name it, which pays its invoice and lets it be refunded.
- An old copy of a store looks like the store itself.
