# Roles and a second approver

## The problem

At 0873548 the token from `tallow token add intern` raised a lane's bound from 1,500 to 1,500,000 USD and credited 1,000,000, alone. Both were
logged. So one token could lift the promise that no peer costs more than its limits. A hub had one key, which could create any amount.

## Where the rule lives

| Option | Why not, or why |
|---|---|
| A check in each route | A new route would be open by default. The API's thread also cannot know whether a change raises or lowers at the moment it is made |
| **One match over requests in the logic** | A new request does not compile until it is classed, and is judged on the state that it will meet |

The API wraps each request with its caller. That goes by a task-local value which the guards set, and a request with none counts as the read token's. So a
handler that forgets, as one that starts a task might, changes nothing. Three things never reach the engine as the caller's request, and are checked in the API:
a handover, giving up a webhook's event, and ILP over HTTP.

An entry of the settings counts as lowered only if it equals the old entry with named fields lowered. A field that is added later therefore takes two.

## What an approval is

| Option | Why not, or why |
|---|---|
| A permit, with which the asker repeats the request | It stores no request. But two people must be at hand in turn, and many requests differ when repeated: a command makes a new key, and the node a new token |
| The HTTP request is stored, and the API replays it | The approval and the change would be two commits, and bodies hold secrets |
| **The logic stores the request, and carries it out in the approval's commit** | Once only, through any crash. It costs a line of layout for each kind of request |

What the approver reads is computed from the request and the state, and again at the approval. If the words differ, the request is stale. That one rule covers a limit
lowered meanwhile, a review that has grown and a peer with another key, with no version numbers.

## Ways round it, and what closes each

| Way | Closed by |
|---|---|
| Splitting a sum, over time or over tokens | One allowance for all tokens, in hourly sums over a day. A limit for each request stops nothing, and a leaky bucket lets twice the sum through in its first day |
| The admin makes the approver's token, and so has seen it | The holder makes the token, and the admin gives its hash. Letting holders rotate their own would not do: the admin could rotate it first |
| Revoking all approvers | It is instant, since a token may have leaked, but the policy stays. Only `secret.key` ends it then |
| An account whose token is the operator's own, on a route that takes both guards | An operator's token stays one for the whole request |
| A payment under the key `refund:ID:1`, whose address a refund's next try then takes | A refund is judged by the order that it would make, and not by its request |
| A fee that is paid to one's own account; a route to it; an overdraft; reopening a closed account | Each takes two |
| Opening a customer's account, and keeping its token. The first version let one person do that, since a new account is empty. A tester then spent the customer's 5,000 USD | Opening takes two, and the customer can give only a hash |
| Adding a row to a payroll after its approver has seen the total | A file's id names its last row |
| A restore brings back a request that was rejected | A start that accepts a loss cancels all that wait. Those that move a node's money are only unlisted until the finish, so that [a lost approval can be repeated](bugs/lost-approval-reads-as-cancelled.md) |

A payment counts against the allowance even if it fails. A repeat under its key does not, and nor does what was approved. ILP packets with an operator's token are refused. A file of settings waits whole if one entry takes two.

Prices come many times a second, so none can wait. Pinning the config's `[feed]` in the policy would stop a maker whose standby has the file at another path,
while the file itself could still be edited. So [only a move of over 10% in a day takes two](bugs/lone-feed-gives-makers-money-away.md).

## What a second tester tried

All on real processes. Only the feed and the hedges gave way.

| Try | Outcome |
|---|---|
| An account's token on every route that changes something | Only a customer's routes answer |
| The key of a failed payment or a reversed credit from before the policy; a small amount with a large quote or `deliver` | Nothing moves |
| A forced settings file; a `[policy]` in it; limits or another admin token in the config, with a reload and a restart | It waits, is refused, or is not in force |
| A config that begins empty books under the same key, at a node and at a hub | The node halts, and the hub moves no money |
| Another store for the backup in the config, or none | It moves, sealed, or stops and is reported. No money or limit depends on it |

Two things stay with one person. A token from before the policy spends its account, since a node cannot tell who else has seen it. And whoever edits the config can point the node's own payment pointer at another account.

## What a payroll costs

One run of the commands against two nodes, with the tests' build on a machine with a load of 100. The node was killed and started again while the rows waited, and each was paid once. Seconds:

| Rows | `pay --file` | `approvals` | `approve` | Until all are paid | The slowest other call meanwhile |
|---|---|---|---|---|---|
| 100 | 0.07 | 0.05 | 0.02 | 0.07 | 0.02 |
| 2,000 | 3.3 | 0.04 | 0.04 | 1.2 | 0.04 |
| 20,000 | 30 | 0.10 | 0.23 | 14 | 0.19 |

Running the file again once all was paid took as long as asking, so that time is not the approvals'.
