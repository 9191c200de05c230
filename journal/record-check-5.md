# A fifth record of requests, at 7dddbd75

Made and checked by independent testing, as [the fourth](record-check-4.md) was, on the unchanged release program, on a machine with a load average of 60 to 265 on 32 cores. So they say nothing of timing or overload.

9 records: 42,198 requests, 261 faults and 1,969,970 checks. The trials t0 and t1 ran on an earlier build, and are not counted.

The checker's rules are those of the fourth check, unchanged, and its flags were read one by one. Each verdict says what was not traced.

Three small fixes came after it: [one](bugs/move-back-forgets-the-store-it-leaves.md) to stores, [one](bugs/lost-credit-to-another-account-is-returned-too.md) to lost receipts and [one](bugs/waiting-withdrawal-stops-node.md) to withdrawals.

Not covered:

- The records with a node's restore have no outside payments, ILP packets or changes of links, and the load credits no lost receipt or return. So they do not try `deposit --lost` or `--accept 0` after a restore.
- The load now decides what `restore --undecided` lists, but nothing was listed in any record. So `--charge` and `--send` were not tried.
- Batch lines that wait for approval are never decided.

## t0 (the nearly final program)

`load.py t0 --seconds 25 --faults none --seed 500 --policy u1,k1 --late 3`

- Requests: 2,027. Checks: 53,456, by 132 rules.
- Faults: none.
- Flagged: nothing.
- Verdict: Held. A trial of the harness.

## t1 (the nearly final program)

`load.py t1 --seconds 50 --faults all --seed 501 --restore u1+york,k1 --blind 4 --policy u1,k2 --retain u1 --late 4 --skip operate,packet,outside,by_url,settle --rate 25 --hold 800 --remits 40 --gap 2 --disks 0.1`

- Requests: 2,962. Checks: 430,157, by 128 rules.
- Faults: 2 reset, 1 term, 2 node's site lost, and restored, 1 hub's site lost, and restored, 4 kill, 1 pause, 1 oneway.
- Flagged: C25 a part-paid payment tries until its timeout (1); C22 U9 U33 C50 a refused payment moves nothing (1); C30 C31 each other receipt is a STREAM payer's (1); C34 U74 a return goes back once (1); U57 U59 no return stays on its way (1); C34 U71 a returned remittance reaches its payer (1); C29 U69 the sender hears what became of it (1); C28 U61 a firm quote costs and delivers its sums (2); U59 nothing stays listed as on its way back (1).
- Verdict: **Lead to repeated-firm-quote-takes-another-fee** (p19066, p19075). A trial of the changed load. A payment that was rejected after a restore has a `failed` row that charged nothing, from the question to its receiver. The checker expects no row. Five flags are one return that came back in u1's lost window (p15610): documented. The part-paid payment was closed by its receiver's restore (p18722). The stray receipt is a `_node` review that was returned, and whose payment was not looked up.

## a1

`load.py a1 --seconds 110 --faults all --seed 513 --gap 0.7 --longest 20 --hold 600 --thin 1500 --wobble 0.0006 --policy u1,k1 --late 3 --impatient 8 --rate 35`

- Requests: 5,459. Checks: 143,448, by 134 rules.
- Faults: 6 oneway, 6 pause, 5 cut, 14 kill, 2 term, 3 backup store away, 6 old disk, 5 reset, 1 handover.
- Flagged: C27 U52 an invoice takes one payment, of what is due (1).
- Verdict: Held. The flag is the checker's: the invoice was paid once (p1845), and its other payer was abandoned and got all back (p1846).

## n1

`load.py n1 --seconds 100 --faults all --seed 512 --restore k1,u1+k2,m1 --policy u1,k1 --skip operate,packet,outside,by_url,settle --rate 30 --hold 700 --remits 50 --gap 2 --disks 0.1 --blind 4`

- Requests: 6,577. Checks: 153,958, by 129 rules.
- Faults: 2 pause, 4 node's site lost, and restored, 1 term, 2 kill, 1 cut, 1 backup store away, 1 reset.
- Flagged: C22 U9 U33 C50 a refused payment moves nothing (4); C25 a part-paid payment tries until its timeout (1); C30 C31 each other receipt is a STREAM payer's (3); C34 U74 a return goes back once (1); U57 U59 no return stays on its way (1); C34 U71 a returned remittance reaches its payer (1); C29 U69 the sender hears what became of it (1); U59 nothing stays listed as on its way back (1).
- Verdict: Held. A payment that was rejected after a restore has a `failed` row that charged nothing, from the question to its receiver. The checker expects no row (two of the four were read in full). Five flags are one return that came back in k1's lost window (p426): documented. The stray receipts are three `_node` reviews of lost payments, each of which went back to its payer. The part-paid payment was stopped by its node's restore: documented.

## r1

`load.py r1 --seconds 100 --faults all --seed 511 --retain u1,k1 --policy u1,k2 --late 8 --rate 20 --restore u1 --blind 4 --skip operate,packet,outside,by_url,settle --gap 1.2 --disks 0.7`

- Requests: 3,777. Checks: 590,854, by 127 rules.
- Faults: 1 kill everything, 4 cut, 5 kill, 5 reset, 1 node's site lost, and restored, 3 term, 3 backup store away, 1 damaged disk, 2 pause, 2 oneway.
- Flagged: C34 U74 a return goes back once (1); U57 U59 no return stays on its way (1); C34 U71 a returned remittance reaches its payer (1); C29 U69 the sender hears what became of it (1); U59 nothing stays listed as on its way back (1).
- Verdict: Held. All five flags are one payment that came back in u1's lost window and was repeated, which the guide says not to do (p20278). 99% or more of k1's rows were off the disk. u1 was restored early and dropped none of its 23 MB of history: that was not traced.

## h1

`load.py h1 --seconds 90 --faults all --seed 516 --restore york,nairobi,york --blind 5 --absent u2,k2 --only payout,deposit,settle,review,policy,late,credit,pay --policy u1 --late 3 --rate 25 --disks 0.2 --gap 2 --thin 1500`

- Requests: 2,797. Checks: 98,999, by 92 rules.
- Faults: 1 term, 4 kill, 3 hub's site lost, and restored, 1 handover, 1 reset.
- Flagged: nothing.
- Verdict: Held.

## n2

`load.py n2 --seconds 90 --faults all --seed 514 --restore york+u1,k1+nairobi --policy k1 --impatient 6 --skip operate,packet,outside,by_url --rate 30 --hold 600 --remits 40 --gap 2 --disks 0.1 --blind 4`

- Requests: 5,706. Checks: 139,890, by 129 rules.
- Faults: 2 reset, 1 oneway, 2 hub's site lost, and restored, 2 node's site lost, and restored, 1 kill everything, 3 pause, 5 kill, 2 cut, 1 rolling restart of everything.
- Flagged: C22 U9 U33 C50 a refused payment moves nothing (1); C30 C31 each other receipt is a STREAM payer's (1); C27 U52 an invoice takes one payment, of what is due (2).
- Verdict: Held, with a node and its hub restored together twice. A payment that was rejected after a restore has a `failed` row that charged nothing, from the question to its receiver. The checker expects no row. The stray receipt is two `_node` reviews whose payers got all back. Each flagged invoice has one payment, which is held for review, and its other payers were abandoned and got all back.

## u1

`load.py u1 --seconds 100 --faults all --seed 515 --upgrade 1`

- Requests: 5,328. Checks: 148,559, by 128 rules.
- Faults: 21 upgrade, 17 kill, 3 pause, 3 old disk, 7 oneway, 5 cut, 1 backup store away, 5 reset, 1 term, 1 damaged disk.
- Flagged: nothing.
- Verdict: Held. It began on 7ee4699c.

## c1

`load.py c1 --seconds 25 --faults none --seed 517 --policy u1,k1 --late 3`

- Requests: 1,841. Checks: 65,252, by 132 rules.
- Faults: none.
- Flagged: nothing.
- Verdict: Held. `plant.py` on it: **34 of 34 planted errors caught.**

## r2

`load.py r2 --seconds 90 --faults all --seed 518 --retain u1 --restore york,u2,u1 --blind 3 --policy u1 --late 6 --remits 40 --rate 22 --gap 2 --disks 0.1 --skip operate,packet,outside,by_url,settle`

- Requests: 4,705. Checks: 502,429, by 129 rules.
- Faults: 2 backup store away, 5 oneway, 2 pause, 4 kill, 1 hub's site lost, and restored, 2 term, 4 cut, 2 node's site lost, and restored, 4 reset.
- Flagged: C22 U9 U33 C50 a refused payment moves nothing (1); C30 C31 each other receipt is a STREAM payer's (1); C34 U74 a return goes back once (1); U57 U59 no return stays on its way (2); C34 U71 a returned remittance reaches its payer (1); C29 U69 the sender hears what became of it (1); U59 nothing stays listed as on its way back (2); C46 O43 after a hub's restore each transfer is credited, held or sent back once (1); B6 C41 C44 U48 the hub moves a paid payout once (1); C44 U51 a payout is returned just if its payee sent it back (1).
- Verdict: Held, with 98% or more of u1's rows off the disk at the end. A payment that was rejected after a restore has a `failed` row that charged nothing, from the question to its receiver. The checker expects no row. Two returns came back in their senders' lost windows (p19174, p18710): documented. The stray receipt is two `_node` reviews that went back. The three flags of 2.89 are one payout that u2 sent back in its lost window (o18805): u2 has no row for it, and the hub moved it once each way.

## m1

`load.py m1 --seconds 90 --faults all --seed 519 --longest 25 --gap 1.2 --meddle 20 --impatient 15 --remits 70 --hold 500 --disks 0.2 --rate 30 --skip packet,outside,by_url,settle,rolling,batch`

- Requests: 6,008. Checks: 126,581, by 121 rules.
- Faults: 5 cut, 6 reset, 9 oneway, 21 kill, 10 pause, 3 term, 1 handover.
- Flagged: C29 U64 a check of a payee is true or unknown (2).
- Verdict: Held. Both checks were answered while `--meddle` had the account closed.
