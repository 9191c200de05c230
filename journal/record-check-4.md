# A fourth record of requests, at 4cf0f363

Made and checked by independent testing, as [the third](record-check-3.md) was, on the unchanged release program, on a machine with a load average of 50 to 120 on 32 cores. So they say nothing of timing or overload.

13 records: 86,850 requests, 367 faults and 3,450,684 checks.

## a1

`load.py a1 --seconds 25 --faults none --seed 401 --policy u1,k1 --late 3`

- Requests: 2,195. Checks: 57,933, by 133 rules.
- Faults: none.
- Flagged: nothing.
- Verdict: Held. It flagged only documented changes before the checker was adapted: a payment taken back while it waited has no row, a partial fee may be lower, and a late cancel raises no event. `plant.py` on it: **34 of 34 planted errors caught.**

## a2

`load.py a2 --seconds 100 --faults all --seed 402`

- Requests: 7,306. Checks: 190,574, by 132 rules.
- Faults: 4 cut, 4 pause, 11 kill, 5 reset, 1 term, 2 rolling restart of everything, 3 oneway, 1 kill everything, 2 backup store away, 2 old disk.
- Flagged: C26 U21 no doubt stays once the receiver answers (1).
- Verdict: Held. One outside payment stays in doubt after a lost answer: documented.

## n1

`load.py n1 --seconds 100 --faults none --seed 403 --restore u1,k1,r1,u2 --blind 5 --skip operate,packet,outside,by_url --rate 30 --hold 800 --remits 50`

- Requests: 8,304. Checks: 211,837, by 127 rules.
- Faults: 4 node's site lost, and restored.
- Flagged: C30 C31 each other receipt is a STREAM payer's (3); C34 U74 a return goes back once (2); U57 U59 no return stays on its way (2); C34 U71 a returned remittance reaches its payer (2); C29 U69 the sender hears what became of it (2); U59 nothing stays listed as on its way back (5); U49 a customer's payouts are paid in order (1); C35 U46 the books match the ledger and the balances (2).
- Verdict: No find. The two stuck returns came back in u1's lost window, which the guide has the operator settle. The other listed returns and the books' flags are `_node` reviews that the load had left held. The stray receipt is a lost refund that was not repeated. The payouts' order fits a new payout that came before the repeats, and was not traced.

## m1

`load.py m1 --seconds 80 --faults all --seed 405 --meddle 25 --remits 60 --skip packet,outside,by_url,settle --hold 700 --disks 0.3 --rate 45`

- Requests: 8,100. Checks: 156,928, by 124 rules.
- Faults: 4 oneway, 18 kill, 9 reset, 6 cut, 3 pause, 2 handover, 1 backup store away, 5 term.
- Flagged: C25 a part-paid payment tries until its timeout (3); C29 U64 a check of a payee is true or unknown (1).
- Verdict: Held. Both flags fit accounts that `--meddle` had closed. Its `accept` step was malformed in this run and in n2, so did nothing.

## r1

`load.py r1 --seconds 150 --faults all --seed 404 --retain u1,k1 --late 8 --rate 20 --policy u1,k2`

- Requests: 5,492. Checks: 1,268,236, by 136 rules.
- Faults: 1 handover, 11 pause, 2 backup store away, 20 kill, 9 reset, 2 damaged disk, 5 cut, 1 term, 1 kill everything, 4 oneway, 1 old disk, 3 empty disk.
- Flagged: C9 C20 O1 B10 every request ends (4); C26 U21 no doubt stays once the receiver answers (1).
- Verdict: Held, with 89 to 97% of the rows of u1 and k1 off the disk. One outside doubt: documented. The open requests are payments that kept waiting for approval. They look like n2's refused approvals, but were not traced.

## h1

`load.py h1 --seconds 100 --faults all --seed 407 --restore york,nairobi,york --blind 5 --absent u2,k2 --only payout,deposit,settle,review,policy,late,credit,pay --late 3 --rate 25 --disks 0.2 --gap 3 --thin 1500`

- Requests: 2,814. Checks: 107,767, by 88 rules.
- Faults: 1 kill, 3 hub's site lost, and restored, 2 pause, 1 cut.
- Flagged: C46 O43 after a hub's restore each transfer is credited, held or sent back once (2); B6 C44 U48 a paid payout is in the hub's statement (2); B6 C41 C44 U48 the hub moves a paid payout once (2).
- Verdict: Held. The flags are two bounced deposits to the hub's operator, as in the third check's h2. One was read.

## n2

`load.py n2 --seconds 110 --faults all --seed 406 --restore k1,u1+k2,m1 --policy u1,k1 --meddle 10 --skip operate,packet,outside,by_url,settle --rate 30 --hold 600 --remits 50 --gap 3 --disks 0.1`

- Requests: 9,195. Checks: 212,121, by 127 rules.
- Faults: 4 node's site lost, and restored, 1 cut, 1 backup store away.
- Flagged: C9 C20 O1 B10 every request ends (15); C22 U15 O17 O22 a key has one result (9); C27 U52 an invoice takes one payment, of what is due (1); C34 U74 a return goes back once (2); U57 U59 no return stays on its way (2); C34 U71 a returned remittance reaches its payer (2); C29 U69 the sender hears what became of it (2); U95 trades have no gaps (1); U59 nothing stays listed as on its way back (2); U98 each change has its event (10).
- Verdict: **Lead to rejection-after-restore-is-called-a-lost-try** (p191, p2225: the key and event flags are such payments, cancelled later, as far as read). Two returns came back in a lost window, and an invoice's second payment is held for review: documented. Trade numbers leap at a restore. The open requests are approvals whose request was refused, which the load did not then reject. The checker and load were adapted afterwards.

## l1

`load.py l1 --seconds 130 --faults all --seed 410 --longest 45 --gap 2.5 --meddle 20 --impatient 15 --remits 70 --hold 500 --disks 0 --power 0 --rate 30 --skip packet,outside,by_url,settle,rolling,batch`

- Requests: 7,946. Checks: 170,122, by 125 rules.
- Faults: 4 cut, 9 pause, 7 oneway, 21 kill, 9 reset, 4 term.
- Flagged: C25 a part-paid payment tries until its timeout (1); C28 U60 the operator loses at most its budget (1).
- Verdict: Held, with 24 abandoned payments and faults of up to 45 s. The flags fit `--meddle`: a closed account, and a budget left at 0.

## u1

`load.py u1 --seconds 100 --faults all --seed 409 --upgrade 1`

- Requests: 5,143. Checks: 144,808, by 128 rules.
- Faults: 12 kill, 5 reset, 21 upgrade, 1 pause, 3 old disk, 4 oneway, 1 term, 2 cut, 1 rolling restart of everything, 1 backup store away.
- Flagged: nothing.
- Verdict: Held. It began on 7ee4699c. With the new fields `outcome` and `goes_to_origin` left out, streams, webhooks and refunds match exactly.

## r2

`load.py r2 --seconds 120 --faults none --seed 411 --retain u1 --restore u1,u2,u1 --blind 5 --late 6 --meddle 15 --remits 50 --rate 25 --skip operate,packet,outside,by_url,settle`

- Requests: 7,062. Checks: 380,545, by 127 rules.
- Faults: 3 node's site lost, and restored.
- Flagged: C30 C31 each other receipt is a STREAM payer's (2); C29 U64 a check of a payee is true or unknown (1); C28 U61 a firm quote costs and delivers its sums (4); C44 U50 U51 a transfer is credited, held or sent back, once (1); B6 C41 C44 U48 the hub moves a paid payout once (1).
- Verdict: **Lead to repeated-firm-quote-costs-less-without-budget.** Four repeated firm quotes have the right total, but an unrounded fee. A deposit that went back in the lost window has no payout row, and the hub moved it once. One stray receipt is a lost refund, and the other flag of that rule was not read. The check fits a closed account.

## s1

`load.py s1 --seconds 90 --faults short --seed 412 --gap 0.5 --skip operate,outside,packet,by_url --rate 50`

- Requests: 8,995. Checks: 206,514, by 126 rules.
- Faults: 5 pause, 1 backup store away, 1 term, 13 kill, 4 reset, 4 oneway, 1 handover, 1 cut.
- Flagged: nothing.
- Verdict: Held, with no drift on any lane.

## n3

`load.py n3 --seconds 110 --faults all --seed 413 --restore york+u1,k1+nairobi,r1 --meddle 10 --impatient 6 --skip operate,packet,outside,by_url --rate 30 --hold 600 --remits 40 --gap 3 --disks 0.1 --blind 4`

- Requests: 6,392. Checks: 162,089, by 125 rules.
- Faults: 5 kill, 2 hub's site lost, and restored, 3 node's site lost, and restored, 3 pause, 1 term, 1 backup store away.
- Flagged: C34 U74 a return goes back once (1); U57 U59 no return stays on its way (1); C34 U71 a returned remittance reaches its payer (1); C29 U69 the sender hears what became of it (1); U59 nothing stays listed as on its way back (1).
- Verdict: Held, with a node and its hub restored together twice. All five flags are one return that came back in u1's lost window (p402): documented.

## a3

`load.py a3 --seconds 140 --faults all --seed 414 --gap 0.7 --longest 20 --hold 600 --thin 1500 --wobble 0.0006 --policy u1,k1 --late 3 --impatient 8 --rate 35`

- Requests: 7,906. Checks: 181,210, by 134 rules.
- Faults: 5 term, 1 handover, 9 reset, 6 pause, 16 kill, 2 old disk, 1 backup store away, 3 oneway, 6 cut, 3 damaged disk, 2 empty disk.
- Flagged: C28 U58 U71 a covered customer gets all back (2).
- Verdict: **Find: covered-charged-payment-comes-back-short** (p1408, p2740).
