# A console for a day's work

The first console could watch and pay, and nothing else. A lane at 97% of its bound was listed behind lanes at 67%, a hung peer
looked well for 20 s, a hub that was down had a balance, and a sender whose payments all failed had no rejects.

## Noticing a hang

A stopped process keeps its connections, and its kernel acknowledges everything, so only an unanswered request shows it.

| Option | Notices in | Cost while nobody watches |
|---|---|---|
| Keep the idle pings | Up to 25 s for a peer, 35 s for a hub | One ping a link each 20 or 30 s |
| Ping every 2 s | About 4 s | Ten times the pings, on every link of every idle node |
| Ping when the status is asked for | About 4 s | None, unless something polls the status, as the lab does while a network starts |
| The same, only with `?probe=true` | About 4 s | None |

We chose the last. The table's times follow from the timers. Measured in Chromium, three times each on a busy machine, from SIGSTOP until
the page named it: a peer 1.6 to 3.4 s, a hub 3.3 to 3.6 s, a mirror 3.6 to 6.5 s, and the node itself 5.4 to 5.8 s. A feed took 3.3 to 3.7 s.

A ping is not free of effects: a late Pong marks a link as behind, so it
should come only from someone who wants the answer. A link stops taking bundles after 150 ms of silence, which is too short to
show to a person, so a peer is called hung after 1 s.

Mirrors are not probed. They are asked after 5 s of silence and dropped after 5 s more.

## A customer's sign-in

A token does not say whose it is, and an operator may give two accounts the same one. An index from token to account would cost
memory for each of a million accounts, and a search would let any stranger cost the node a pass over them. So a customer gives
its account's name too, and the console uses only that account's routes. The API needed no new route.

## The order of lanes

The first console ranked by trouble and then by name, because a healthy lane stands at two thirds of its bound. Our first
replacement kept empty and unreachable lanes ahead of healthy ones, and put a lane at 0% at the top of a table headed
"nearest their bound first". Now the share decides, in whole percents so that rows keep their places, and a badge says that a lane is low.

## A sender's rejects

We expected one count by code to do. But a receiver's refusal travels as F99 with its reason sealed, and a payment with no route
sends no bundle. So the status counts both the bundles that came back and the payments' own failures.

## The node asks about repeats

Paying twice under two keys had been mended twice in the page, with shared storage and then a check at the quote. At 0873548 two tabs
still paid twice, so did two browsers, and a reload just after Pay left an empty form in 9 tries of 9. A page cannot see another device,
and a check at the quote is stale by the time of the press.

| Option | Why not |
|---|---|
| A quote pays once | Two tabs have two quotes, and the manual lets a program name one many times |
| Refuse every like payment that names a quote | It breaks programs that pay equal amounts on purpose |
| A table of recent payments in the engine | It costs every payment memory, and needs a stored layout to outlast a restart |
| A confirmation that is a flag | Two tabs that both confirm would pay three times in all |

So a request asks for the check. The API takes such requests of one account in turn, and reads the pending payments and the last ten
minutes of history, which a restart or a takeover keeps. A confirmation names the payment that was seen, and is good only while
that is the latest. Of 20 checked requests at once, one is paid, and so with 20 confirmations. The cost falls only on checked
payments, and grows with what the account has done in those ten minutes.

## A row stays under the pointer

Rows kept their places within a table, but a banner or a held payment moved the whole table. Scrolling to make up for it fails at the top of the
page, and holding the banner back would hide an alarm for as long as a pointer rests. So the page slides by the difference until the
pointer leaves the table. Where that cannot help, as when the table itself goes, a click on another button than was aimed at does nothing.
