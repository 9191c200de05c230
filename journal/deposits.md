# Deposits, payouts and the hub's formats

**Problem.** The hub's books always added up, but money went astray at their edges. Each case was first seen on real processes.

| What was done | What happened |
|---|---|
| A deposit was run again after the operator's key was replaced | It was booked twice |
| A deposit named a mistyped customer, and was made again | The first came back to the operator's account, so the hub had booked double |
| Every copy of a hub went back to a snapshot | New lines took numbers that the node had read, and were never credited |
| A hub restarted while two payouts waited | The later passed the earlier |
| Two peers meant different hubs by one name | A hold that the payee could not see stayed locked |
| 20 accounts sent a node cents for 25 s | A deposit took 44 s |
| 200 deposit commands, 16 at a time | One in nine lost its connection to another, and gave up |

The options that lost were weighed on paper, and not built.

## Decisions

**The operator's keys.** Storing them under the role would have left old rows behind, since a row's place is a hash of its caller's key. A
setting that lists former keys is right only if someone remembers it. So the ledger lists its operators, and a key is looked up under each.
A ledger from before the list is read through once. A deposit's line holds its key, so the missing rows can be made again.

**A deposit that comes back.** The command could withdraw it, but only while it still runs, and the node may be down for a day. So the hub
withdraws a refund to the operator in the same commit. The hub cannot tell a deposit that was credited from one that a short node still owes,
so the node reports how far it has read and what it owes.

**A payout that comes back.** A memo alone moves the fault: a mistyped one returns as the sending node's capital. Refunds were added up by sender,
which keeps a flood of cents small and loses which payout came back. Returning every line by itself runs at 80 a second, against a flood of 1,000.
So a sender says whether it needs to know, and only those transfers are kept apart. Past a limit they wait in a queue on the disk. Adding those up too
lost customers' payouts into their node's capital, and leaving the statement unread would let one flood hold up every deposit.

**A hub that went back.** Comparing the statement's length fails once new lines have made it as long again. The node keeps the time of the last
line that it read, the last batch that was answered, and the holds' counters, and checks all three on each connection. Reading the statement
again from the fork would credit the new deposits. It would also credit a lost deposit twice, as soon as the hub's operator booked it again. So the hub counts as down.

**Payouts in order.** After a reconnection the node sends all unanswered payouts, to learn which were paid. Asking without ordering would
mend that case only: a batch's first payout can also be found short, if the operator has just withdrawn. A payout now names the one before it, and the hub enforces the order.

**Floods.** Twenty accounts could send 20,000 lines a second, and a node could read 6,400, out of the budget that its top-ups need. Larger pages
would only move the number of accounts that it takes. A limit for each sender has the same fault. So there is one limit for each payee, at a
tenth of what it can read, and each sender keeps a small reserve that a flood cannot use up. Reading has its own budget and its own outstanding request.

**Many commands at once.** A lock file would run them in turn, at the 5 connections a second that one key is allowed: 40 s for 200. Each
command now dials with a new key, which the operator's key has signed.

**Lanes.** A hub's key in the method's name would change every address. Peers list their lanes and hub keys on the link. That also stops the
funding of a lane that the peer has closed or never opened, which stranded money in the same way.

## Figures

One hub and one node with two mirrors each, on loopback. The binary was a development build, on a shared 32-core machine with a load average
of about 31. Times are for the whole `tallow ledger` command, which waits for the node's word. The changes were not measured one by one.

| | Before | Now |
|---|---|---|
| A customer's deposit, on an idle hub | | 0.04 s |
| The same, while 20 accounts send cents with no memo, a customer's name or an unknown one | 44 s | 0.08 to 0.14 s |
| The same, while 200 strangers stream Pings | 5 s | 0.04 s |
| The same, while 16,416 made-up keys greet from the command's own address, and then idle | No connection | 0.04 to 0.3 s, but 3.9 s for one of eight |
| 200 deposits, 16 at a time | One in nine failed | All succeed, in 1.7 s |
| A statement of 700,000 lines | Aborted under a limit of 1 GiB | 18 MiB, 7 s |

## Wrong guesses

After these changes a random scenario ended with earnings that were not captured, and the new check for a hub that went back was the suspect.
It had not fired. The simulator took its evidence a moment after the books had settled, and a hostile sender's late payment had arrived in between.
