# Folders and seams in the engine

## The problem

`payments/` had 67 entries side by side, and `Payments` had 262 methods in 45 files. The sender, overload control,
remittances and restores were one object, so no two changes of speed could be made side by side.

## The layout

| Option | |
|---|---|
| `send/`, `receive/`, `remit/`, `outside/` and `restore/` as parts of their own | The aim. But their files are nearly all methods of `Payments`, and call each other both ways. At the top level they would break the order of imports, and only look apart |
| **The same folders inside `payments/`, and a part moves out once it has a type of its own** | What only one folder uses is private to it at once. `admission/`, `restore/` and `credit/` have moved out |

The loose files at the root went to `types/` and `containers/`. `funding/` kept its name, which the manual uses.

## `credit/`

`HubAccount` shared money between lanes and payouts by reaching into the outbox. Now `Credit` takes the lanes and five
sums, and returns the orders, the releases to ask for, and what payouts get. It still writes to the books: a release, an
order and a lane's reserve must be recorded with the decision.

**The first cut was wrong, and the seeds showed it.** `Credit` had a copy of the asset's decimals, which the hub tells
only later. It compiled, and 398 of 400 random worlds gave other output. With one home for that field, all 400 gave the
same output as 0.5, to the byte.

## `admission/`, and a payment's wait

Both windows, the lines and the retry budget wrote into twelve fields of a payment. Now the sender describes a payment as an
`Applicant`, and keeps for it a `Seat` that only `Admission` can change. A trait through which admission reads the payment would
have saved that copy, but any new rule could then have asked for more.

`Wait` says what a payment waits for, and `set_wait` alone sets it, with its timer and its places. One thing changed: a payment that waits
for the operator now always gives up its places. The recount was first made to cover the windows, the lines and the timers. After both cuts,
400 random worlds and four overloaded scenarios gave the same output as before, to the byte.

## What is left

`tests/layers/impls.py` fails if a type has methods outside its folder. `tests/layers/strays.toml` lists those that
still do, and may only shrink. Most are stored types, such as `Progress`, `Order` and `Payment`, whose methods stand with
the feature that uses them. `Sending` still has methods in `payments/outside/`, until a payment's receiver is an enum.
