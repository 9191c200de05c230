# Backups

## The problem

Every copy of the books was a voter, and voters must be near each other. So a fire took them all. The guide even forbade restoring a mirror from a snapshot.
The way on from old books was a line in the config, `accept_loss`, which acted at every start until someone remembered to delete it. It did not say what was lost, and the node paid out at once from balances that had been spent.

A probe of release 0873548 showed that the rest was already there. After such a start, a lost payment that was repeated under its key arrived once, because the receiver's receipt is named by that key.

## Who stores

| Option | For | Against |
|---|---|---|
| A follower that reads the mirrors as a standby does. This was the first plan | Costs the primary nothing | One more process that holds the key, which every lone node would have to run. It must work out what is committed, which the primary knows |
| The mirrors | They have the bytes | They cannot open them, so they would store damage and uncommitted tails |
| **The instance that serves, on a thread** | The log is in its memory. A takeover needs nothing new | Its CPU, memory and uplink |

Only the third was built. The logic's part is to clone a list of shared buffers every 5 s.

Two nodes on loopback, a folder as the store, and two clients with batches of 1,000 for 15 s. The runs alternate, on ten cores of a busy machine, with a `release` build.

| | Without a backup | With one |
|---|---|---|
| Payments a second | 33,466; 31,400; 36,333 | 31,533; 31,600; 36,800 |
| A batch's p99, in ms | 95; 105; 92 | 129; 108; 87 |
| The sender's CPU for a payment, in µs | 22.6; 23.5; 22.5 | 25.2; 27.5; 23.9, of which the backup's threads 1.9 to 2.1 |
| Its peak memory, in MB | 85; 84; 84 | 280; 279; 263 |

The memory went on joining a segment, which was read whole, copied, and then doubled its buffer for the last group. With one buffer of the right size, the peaks were 196, 189 and 211 MB, against 89 to 92.
In those runs the rates were 34,333, 41,800 and 38,466 against 36,933, 42,533 and 38,000, and the p99s 174, 76 and 82 ms against 92, 74 and 86. The store shared the journals' disk.

With about 500,000 payments, `restore` took 0.4 to 0.5 s, and the node served 0.9 to 1.1 s after it began. On the same machine with its cores fully taken, the start took 17 s and over 20 s.
Both parts grow with the history, since the index is built again: by the quicker figures, 15 minutes are enough for about 450 million payments from a local folder.

## What is stored

The plan had a point every 10 s. One failed round would then break a promise of 15 s, so it is 5 s. At 18,000 payments a second with long memos, the lag never passed 5.3 s.
An idle journal stores an empty point too. That costs about 70,000 requests a day, and in return the lost window is always tight, and a dead store shows before it is needed.

**A wrong first thought: store the committed part of the log.** The log drops its old batches when a checkpoint's last piece is appended, not when it commits. So the committed part may have no whole checkpoint. The keeper takes the whole log, and waits until that is committed.

| How a restore finds its objects | Why not, or why |
|---|---|
| A manifest in each point | The busiest node adds about 17,000 segments a month |
| Segments named by the last restore's epoch, as planned | Histories also part with no restore, when all copies go back unnoticed. And a restored node would need rules for which of the old segments are still its own |
| **Each name has the end of the seal at both of its ends** | A seal's tag stands for all the history before it. Segments link up by a listing, forks lie side by side, and 8 bytes of the own archive tell a keeper whether one is its own |

Names are signed and hold their object's hash. So a keeper has no state to lose, a repeated write is harmless, and a stray or forged file cannot halt a process.
The objects are not sealed a second time, so a range of a segment can later be read alone.

## When the store stops a process

A point was committed, so books that lack it are old. Comparing the furthest log with the store is not enough: a start on old books while the store is down takes a later epoch, and from then on looks further.
The journal already recorded each start without witnesses, and what it adopted, so the test uses those. An old site that comes back after a restore has no such record, so a point also names the last restore.

Comparing the archive's tag with the point's was dropped, since one flipped bit on the own disk would have halted a sound node.
A start waits only 2 s for the store. A store that is down must stop no payment, so it narrows the losses that go unnoticed, and does not end them.

## A restore

The plan was to refuse if a voter has more. The command instead leaves that choice to the start, which already takes the furthest copy and never overwrites a committed fork. It refuses only a data folder that has parted from the backup.

The plan also held all money until `--finish`. But the lost payments have to be repeated before then, and one to a Tallow node cannot arrive twice. So only withdrawals and outside payments wait.
Withdrawals are refused as `busy`, and not queued, since a queued one would take the balance that a repeat needs.

Three nodes in a line lost 5.4 s, or 53,000 payments, on a lane with a hold of 5,000. That lane carries nothing until its loss is written off, so the guide does that first. All 54,000 repeats then completed in 6 s, the receiver got only the 1,000 that it lacked, and the sender's equity was whole.

## Independent testing

A model that wrote none of this ran it on real processes, against the guide's promises. Three nodes in a line took payments in three modes, payouts and withdrawals, and every answer was recorded.
Then the sender, the relay, the receiver, the hub, the hub with the sender, or all four were destroyed and restored, and every key was sent again.

| Promise | Verdict |
|---|---|
| At most 15 s are lost, and nothing before the window | Held in all seven runs: 3.5 to 3.9 s. Of 194 to 321 payments in each, the sender lacked none from before it |
| A repeated key arrives once, and is charged once | Held while the receiver could be reached. **Failed** when it could not, and for a lost firm quote |
| A payout or withdrawal is made once | Held, unless the hub was restored too. Then 14 withdrawals came again, which [is now mended](#what-nobody-else-remembers) |
| Nothing that could be paid twice goes before `--finish` | **Failed** for clients' packets, and afterwards for pending outside payments |
| A restore lasts until it is finished | Held through kills, an emptied data folder, two takeovers and a second restore, whose window covers both |
| `restore` takes the furthest copy | Held with one mirror left. **Failed** after a start between `init` and `restore` |
| A wrong key, another's objects or a wrong folder restore nothing | Held |
| Damage shows | Held for each of six objects, cut short or deleted, and for a store that was put back under a running node. If only the last point is gone, the window begins earlier |
| A restore that is cut short can be run again | Held after 30 kills |
| The old site stops | Held, but it confirmed requests for a second past the window. The guide now warns of that |
| `set` tries the store out | Held for nine ways to write a bucket and its endpoint. **Failed** for slips that read as a folder |
| No payment waits for the store | Held: with SeaweedFS paused for 28 s and then killed, all 1,697 completed, the slowest in 0.12 s. A start took 2.3 s |
| A backup can begin on a journal of 0873548 | Held. The restored node needs `token reset`, as the guide says |
| Events keep their ids | Held: no new event got a lost one's id. A cursor from the window is refused |

| Bug | Fix | Not chosen |
|---|---|---|
| [Empty books replaced the backup](bugs/empty-books-replace-the-backup.md) | The journal records the run that began it | One more doubt in the roster: those are forgotten after 16 starts, and an acceptance overrides them |
| [A payment that had arrived failed](bugs/restored-payment-fails-though-it-arrived.md) | Until `--finish`, all of each payment may have arrived | Refusing it as `busy`: that leaves out those that were pending |
| [So did an outside one](bugs/restored-outside-payment-fails-though-paid.md) | The rest is in doubt | Asking for the receiver's total: Rafiki keeps none |
| [A lost firm quote](bugs/restore-loses-paid-firm-quote.md) | The repeat only asks the receiver | Honouring the id: a firm one has no seal |
| [Clients' packets](bugs/restored-client-spends-balance-again.md) | They wait | |
| [Mistyped stores](bugs/mistyped-store-becomes-local-folder.md) | A folder needs its full path | |

## What nobody else remembers

Three losses were left, and they had one cause. A repeat is safe because its other end knows the key. An outside receiver has no keys, a bank that is paid for a withdrawal has none,
and the pieces of an atomic payment raise no event. So the rule is now that **the record lies outside the site before anyone acts on it.**

| For money that leaves Tallow | Why not, or why |
|---|---|
| Tell the operator not to repeat it. This was the first answer | A backend retries by itself, and a wallet then got 80 for a payment of 40 |
| Record its key at the hub | That may burn in the same fire, and a hub that is down would stop payments |
| Refuse every unknown key for a while after a restore | No time is long enough, and new payments have unknown keys too |
| **Wait for a point that has its order, and ask for that at once** | It needs no new object. A restore finds the payment pending, and already knew what to do with that |

A hub holds back only what it tells its operator, who is the one that hands money out. Holding the node's answer would have put the store in the way of top-ups.
A store that fails, or takes 2 s, is not waited for until it has stored a point again. For that gap, outside payments are now taken on during a restore and wait there, so the operator can charge one and thereby use up its key.

| For an atomic payment's pieces | Why not, or why |
|---|---|
| Wait for a point before each Fulfill | A quarter of a second for each volley, on the main job |
| Wait for one before confirming that it fell short | The Fulfills before that have already charged the sender |
| **The receiver seals its total into each reply, and the sender shows it while a return is late** | One HMAC for each piece but the last, and nothing for a payment in one bundle |
| Send the money back on that proof alone | An early piece's seal stays good after the payment is complete, so a sender could be paid back for what the operator has credited. It becomes a review |

## While the store is down

Such payments [now wait for the store](restores.md), and the rule below is left for `backup off`.

The answer above left a loss: unless the operator charged a repeat by hand, `--finish` sent it. The payment's own advice even said to pay under a new key.

| For an outside payment that the backup lacks | Why not, or why |
|---|---|
| Wait for the store | A store that is down would stop payments |
| Record its key at a hub meanwhile | It alone would catch a repeat after `--finish`. But the hub may be down, of 0873548 or lost too, so the last rule would still be needed, beside a new request and a quota at hubs |
| Record only that the store is down | The same, and it would save only a command |
| Refuse `--finish` until each is decided | New ones keep coming, so a busy node might never finish |
| Put all of each in doubt, as for those that the backup has pending | The least code, but a new payment would end as `abandoned` |
| **Record each as undecided, until it is charged or sent** | It outlasts `--finish` and restarts. A decision names payments from a list, so none that came later goes unseen |

That rule would not do for a hub. A restored node orders its withdrawal again after its own `--finish`, which may be long after the hub's.
But there the one who waits is the store's own operator, who can mend it or name another. So members withdraw as ever, and the operator's list and statements are refused while the backup may lack one that it owes.
Its other answers no longer wait for the backup at all.

## Limits

- An outside payment that was made after `backup off`, or with no backup, leaves no trace but a lane's loss. If it is first repeated after `--finish`, it is paid as a new one.
- A restored hub lists a withdrawal as pending if it was confirmed in the lost window. It has the same number and key.
- A lost receipt is known only to its payer and to whoever had the event.
- A repeat of an atomic payment that came back within the window waits for that return again. This was not run.
- A kill in the middle of a write to a folder leaves a file whose name ends in `#1`. Nothing reads or deletes it.
- S3 takes only a fixed access key. Roles would have the node ask a metadata service, which is a second way to be configured wrongly.

## Two details of the format

A segment's name has the 8 bytes before its start and before its end. They are the end of a seal, so they link it to the segment before, and tell apart the histories that a restore leaves.

If the store has lost a part of an edition, a new one is made from the disk alone. It names the rows that had left the disk as *relics*, which a restore can do without.
