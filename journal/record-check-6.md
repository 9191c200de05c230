# Records at 7b7aaba6

Made on the unchanged release program, with fresh seeds, up to three at a time on four cores of a shared machine. They say nothing of timing or overload.

9 records, which are all that were run: 31,630 requests, 139 faults and 2,022,096 checks. Each flag was read by hand. No record showed money lost or doubled beyond what the guide leaves to the operator.

New in the harness:

- `--faithful 2` also repeats a lost window's cancels and takes, and `--faithful 3` its firm quotes.
- `--home P` sends that share of remittances to the sender's own node.
- From n4 on, the operator gives `--send` for what is listed after the load, and the checker knows the new answer of a payment that was taken back.
- `connector.py` holds a connector's gap against its node's lost windows.

## Finds

| Rank | Name | From | At caa9c29d |
|---|---|---|---|
| 1 | `cancel-ends-undecided-local-repeat` | Reading the code | The same loss, by the bug that 6714e50a fixed |
| 2 | `freeze-fails-charged-local-repeat` | Reading the code | The same loss, by that bug |
| 3 | `new-local-payment-with-spent-quote-hangs` | Record n1 | No |

Each script showed its bug at least twice, and passed its control twice. A probe of lost local firm quotes and the first runs of the rank 1 script used the build before this one, and gave the same result.

## Not covered

- The load charges a listed payment only if it had seen it complete, gives no figures, and does not compare a lost local payment with its repeat. So the records could not show the first two finds.
- Lost returns and lost remittances are not credited. Outside payments in doubt are settled only if they went to the load's own wallet.
- Records with a node's restore have no ILP clients' packets or changes of links. Batch lines that wait for approval are never decided.
- Few lost receipts were credited, and two restores of one node ran only in n2.
- Fairness between the lanes of a short account was not measured.

Leads, not run: a local payment that the backup had under way, or that has an ordinary quote, should end by a cancel in the same way. A charged one should also fail if its payee has since been closed or is at its ceiling.

## a1

`load.py a1 --seconds 80 --faults all --seed 7103 --gap 0.8 --longest 15 --hold 600 --thin 500 --short u1,k1,e1 --policy u1,k1 --late 3 --impatient 8 --rate 25`

- Requests: 3,949. Checks: 117,027, by 134 rules.
- Faults: 2 damaged disk, 1 empty disk, 6 kill, 3 old disk, 2 oneway, 4 pause, 4 reset, 2 term.
- Flagged: B10 C9 U14 O1 O22 an accepted payment is in the history (1); C27 U52 an invoice is paid just if it has a payer (1); C27 U52 an invoice takes one payment, of what is due (1).
- Verdict: Held. All three are the checker's. B10: a payment that was taken back while it waited for approval has no row, and its answer no longer says `cancelled` (59f1c4b9). It passes with the mended checker. C27: the invoice's payer was abandoned, and its pieces came back.

## n1

`load.py n1 --seconds 70 --faults all --seed 7101 --restore u1,york+k1 --policy u1,k1 --skip operate,packet,settle --rate 25 --hold 700 --remits 40 --gap 2 --disks 0.1 --faithful 2 --home .3 --short u2,k1`

- Requests: 4,257. Checks: 158,143, by 133 rules.
- Faults: 1 backup store away, 3 cut, 1 hub's site lost, and restored, 2 kill, 2 node's site lost, and restored, 1 oneway, 4 pause, 4 reset.
- Flagged: B10 C9 U14 O1 O22 an accepted payment is in the history (1); C22 U9 U33 C50 a refused payment moves nothing (1); C9 C20 O1 B10 every request ends (11); C9 U19 U14 no payment stays pending once all is up (4); U15 U33 a payment that was reported is never refused later (1).
- Verdict: **Led to new-local-payment-with-spent-quote-hangs** (the four pending payments, and the requests that waited on them). B10: a payment that was taken back while it waited for approval has no row, and its answer no longer says `cancelled` (59f1c4b9). C22: a payment that is rejected after a restore has a `failed` row that charged nothing. U15: the repeat of such a row gets 403 with `rejection`, as intended.

## n2

`load.py n2 --seconds 80 --faults all --seed 7102 --restore u1+k1,k1 --blind 4 --policy u1,k2 --retain k1 --late 4 --skip operate,packet --rate 22 --hold 500 --remits 40 --gap 2 --disks 0.1 --faithful 1 --short u1,k1`

- Requests: 3,658. Checks: 413,754, by 133 rules. Credits by `--lost`: 5.
- Faults: 3 node's site lost, and restored, 3 reset.
- Flagged: B10 C9 U14 O1 O22 an accepted payment is in the history (2); C22 U9 U33 C50 a refused payment moves nothing (1); C25 faults never end a payment with F02 (1); C30 C31 each other receipt is a STREAM payer's (1); U105 U113 a connector is paid for what it carried, or it is listed (1).
- Verdict: Held. B10: a payment that was taken back while it waited for approval has no row, and its answer no longer says `cancelled` (59f1c4b9). C22: a payment that is rejected after a restore has a `failed` row that charged nothing. C25: an outside payment asked for during its payer's restore, whose URL refused it then. Its receiver's side was not traced. C30: the five `_node` reviews that went back add up to the gap exactly. U105: the connector is short by exactly one packet of its node's lost window, which the guide leaves to the operator.

## h1

`load.py h1 --seconds 70 --faults all --seed 7104 --restore york,nairobi --blind 4 --policy u1 --retain u1 --skip operate --rate 22 --hold 700 --thin 600 --gap 2 --disks 0.1 --short u2,k1,u3 --late 3`

- Requests: 2,830. Checks: 503,874, by 130 rules.
- Faults: 2 hub's site lost, and restored, 3 kill, 1 oneway, 1 pause, 5 reset, 1 term.
- Flagged: nothing.
- Verdict: Held.

## n3

`load.py n3 --seconds 70 --faults all --seed 7105 --restore k1,u1+york --policy u2,k1 --skip operate,packet,settle --rate 25 --hold 700 --remits 50 --gap 2.5 --disks 0.1 --faithful 3 --home .4 --short u1,k2 --blind 3`

- Requests: 4,354. Checks: 131,852, by 135 rules. Credits by `--lost`: 2.
- Faults: 1 backup store away, 1 hub's site lost, and restored, 2 kill, 2 node's site lost, and restored, 1 term.
- Flagged: C22 U9 U33 C50 a refused payment moves nothing (2); C25 a part-paid payment tries until its timeout (1); C26 U21 no doubt stays once the receiver answers (4); C30 C31 each other receipt is a STREAM payer's (1).
- Verdict: Held. C26: four outside payments that the backup had under way are `abandoned` (O39), and the load does not settle those. C25: a payment that the restore stopped, as documented. C30: one `_node` review that went back, of exactly that sum. C22: a payment that is rejected after a restore has a `failed` row that charged nothing.

## n4

`load.py n4 --seconds 70 --faults all --seed 7106 --restore u1,k1+nairobi --policy u1,k1 --retain u1 --late 3 --skip operate,packet --rate 22 --hold 600 --remits 45 --gap 2 --disks 0.1 --faithful 3 --home .3 --short u1,k1 --blind 3`

- Requests: 3,600. Checks: 404,893, by 130 rules. Credits by `--lost`: 6.
- Faults: 1 hub's site lost, and restored, 1 kill, 2 node's site lost, and restored, 1 pause.
- Flagged: C22 U9 U33 C50 a refused payment moves nothing (2); C29 U69 the sender hears what became of it (1); C30 C31 each other receipt is a STREAM payer's (1); C34 U71 a returned remittance reaches its payer (1); C34 U74 a return goes back once (1); C35 U46 the books match the ledger and the balances (1); U57 U59 no return stays on its way (1); U59 nothing stays listed as on its way back (1).
- Verdict: Held. Six flags are one return (p8712), of which the backup had 0.323140906, and whose rest came in its sender's lost window. The guide's `--accept 0` and credit are not in the load, and the books' gap is exactly that part. C30: one `_node` review that went back, of exactly that sum. C22: a payment that is rejected after a restore has a `failed` row that charged nothing.

## n5

`load.py n5 --seconds 80 --faults all --seed 7107 --restore u2+k1,m1+york --policy u2,k2 --skip operate,packet --rate 25 --hold 500 --thin 800 --remits 45 --gap 1.5 --disks 0.1 --faithful 3 --home .2 --short u2,k1,e1 --late 3 --wobble 0.0006`

- Requests: 4,344. Checks: 146,748, by 135 rules. Credits by `--lost`: 2.
- Faults: 1 handover, 1 hub's site lost, and restored, 2 kill, 3 node's site lost, and restored, 3 oneway, 1 pause, 1 rolling restart of everything.
- Flagged: C26 U21 no doubt stays once the receiver answers (6); C30 C31 each other receipt is a STREAM payer's (1).
- Verdict: Held. C26: five outside payments that a backup had under way (O39), and one whose receiver was restored under it, so that its total no longer adds up. The load does not settle those. C30: one `_node` review that went back, of exactly that sum.

## u1

`load.py u1 --seconds 70 --faults all --seed 7108 --upgrade 1 --short u1,k1 --hold 700 --rate 25 --gap 1.2`

- Requests: 2,723. Checks: 90,751, by 128 rules.
- Faults: 4 cut, 1 damaged disk, 1 handover, 15 kill, 1 old disk, 5 oneway, 4 pause, 2 reset, 21 upgrade.
- Flagged: nothing.
- Verdict: Held. It began on 7ee4699c.

## c1

`load.py c1 --seconds 25 --faults none --seed 7109 --policy u1,k1 --late 3`

- Requests: 1,915. Checks: 55,054, by 132 rules.
- Faults: none.
- Flagged: nothing.
- Verdict: Held. `plant.py` on it: **34 of 34 planted errors caught.**
