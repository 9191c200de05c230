# A third record of requests, at 93a30c97

Made and checked by independent testing, as [the first](record-check.md) was, with 2 hubs, 13 nodes, standbys, mirrors and a gateway on a busy machine.

15 records: 99,776 requests, 433 faults and 7.8 million checks. Without a node's restore, nothing confirmed was lost or doubled.

## Changes to the checker

Adapted to documented changes:
- `outcome` may change after a payment ends (reference/remittances.md).
- A partial payment's fee may be lower, to keep a stated minimum (guides/business.md). The lower fee is computed exactly.
- An error may have `approval` or `rejection` (reference/api.md).
- A payment taken back while it waits for approval needs no history row (guides/approvals.md).

New rules: an approval has one decision; an approved request is made; a rejected key moves nothing; `outcome` follows the rest; a restored receiver has no more than was sent; a lost take, payout or return is not contradicted.
After all changes, `plant.py a1/record.json`: **30 of 30 planted errors caught.** The new rules have no plants.

The load gained `--policy`, `--retain`, `--late` (old requests again), `--blind` (the store is away before a loss), `--absent`, double restores, `peer claim` and `restore --send`.

## a1

`load.py a1 --seconds 25 --faults none`

- Requests: 2,073. Checks: 54,927, by 129 rules.
- Faults: none.
- Flagged: nothing.
- Verdict: Held. Before the checker was adapted it flagged only `outcome` and the lower partial fee.

## a2

`load.py a2 --seconds 100 --faults all --seed 302`

- Requests: 7,513. Checks: 186,047, by 130 rules.
- Faults: 14 kill, 5 term, 3 old disk, 5 reset, 8 pause, 6 cut, 8 oneway, 1 backup store away, 1 damaged disk.
- Flagged: nothing.
- Verdict: Held. As a1.

## a3

`load.py a3 --seconds 150 --faults all --seed 303 --gap 0.7 --longest 20 --hold 600 --thin 1500 --wobble 0.0006`

- Requests: 11,322. Checks: 297,172, by 134 rules.
- Faults: 9 pause, 5 old disk, 6 oneway, 21 kill, 3 backup store away, 6 reset, 8 cut, 4 term, 3 handover, 1 damaged disk, 1 empty disk.
- Flagged: C26 U21 no doubt stays once the receiver answers (2); C27 U52 an invoice takes one payment, of what is due (1); C27 U52 an invoice is paid just if it has a payer (1).
- Verdict: No money wrong. Two outside payments stay in doubt after a lost answer: documented (CHANGELOG, step 4). Both invoice flags are one written-off atomic payment whose `delivered` counts pieces that came back: a lead.

## h1

`load.py h1 --seconds 80 --faults none --seed 304 --restore york,nairobi,york`

- Requests: 5,883. Checks: 143,323, by 131 rules.
- Faults: 3 hub's site lost, and restored.
- Flagged: nothing.
- Verdict: Held.

## p1

`load.py p1 --seconds 80 --faults all --seed 305 --policy u1,k1,u2,e1,d1`

- Requests: 5,577. Checks: 150,378, by 135 rules.
- Faults: 8 kill, 5 reset, 3 pause, 2 term, 4 oneway, 2 damaged disk, 1 handover, 1 backup store away, 1 old disk, 1 rolling restart of everything.
- Flagged: C26 U21 no doubt stays once the receiver answers (1).
- Verdict: Held. One outside payment in doubt: documented. Policy at five nodes, with approvals and rejections racing.

## n1

`load.py n1 --seconds 70 --faults none --seed 306 --restore u1,k2 --skip operate`

- Requests: 5,077. Checks: 133,724, by 135 rules.
- Faults: 2 node's site lost, and restored.
- Flagged: C26 U21 no doubt stays once the receiver answers (1); C30 U102 U103 U104 a client's balance moves by what was fulfilled (1); U105 U113 a connector is paid for what it carried, or it is listed (1).
- Verdict: Held. One outside payment in doubt, and two ILP clients' balances at the restored u1, which the guide has the operator correct. I did not match those sums packet by packet.

## r1

`load.py r1 --seconds 150 --faults all --seed 307 --retain u1,k1,u2 --late 8 --rate 30`

- Requests: 7,734. Checks: 2,768,118, by 130 rules.
- Faults: 13 reset, 1 old disk, 8 oneway, 23 kill, 3 empty disk, 1 damaged disk, 2 handover, 3 backup store away, 8 cut, 1 kill everything, 4 term, 6 pause.
- Flagged: nothing.
- Verdict: Held, but the history was too short for any row to leave the disk, so this is no test of retention.

## r2

`load.py r2 --seconds 170 --faults all --seed 311 --retain u1,k1 --late 10 --rate 25`

- Requests: 7,429. Checks: 2,179,361, by 128 rules.
- Faults: 24 kill, 11 reset, 8 cut, 4 old disk, 7 pause, 3 backup store away, 5 oneway, 5 damaged disk, 2 empty disk, 2 term, 1 handover.
- Flagged: nothing.
- Verdict: Held. 87% of the rows of u1 and k1 had left the disk, and old requests were repeated throughout.

## u1

`load.py u1 --seconds 100 --faults all --seed 308 --upgrade 1`

- Requests: 7,356. Checks: 181,286, by 130 rules.
- Faults: 2 rolling restart of everything, 21 upgrade, 2 backup store away, 6 reset, 3 cut, 1 old disk, 8 kill, 3 damaged disk, 2 pause, 2 oneway, 1 term.
- Flagged: U21 abandoning costs at most what is in doubt [abandoned-firm-quote-overdraws-account] (2); U53 a refund is in the history (119); C36 U100 O22 O102 a webhook gets every event (3648); C36 U97 O22 O102 a stream skips, repeats and changes nothing (9).
- Verdict: Held. Began on 7ee4699c. Streams differ only by the new fields `outcome` and `goes_to_origin` (diffed); I take the webhook and refund flags for the same, undiffed. The U21 rows are one answer given by 7ee4699c, its known bug.

## n2

`load.py n2 --seconds 130 --faults all --seed 309 --restore k1,m1,york+u2 --gap 2 --disks 0.3`

- Requests: 10,026. Checks: 301,433, by 135 rules.
- Faults: 2 oneway, 13 kill, 3 node's site lost, and restored, 2 term, 5 cut, 5 pause, 1 hub's site lost, and restored, 4 reset.
- Flagged: C9 C20 O1 B10 every request ends (40); C26 U21 no doubt stays once the receiver answers (2); C9 U19 U14 no payment stays pending once all is up (20); C30 C31 each other receipt is a STREAM payer's (2); U59 nothing stays listed as on its way back (1); C30 U102 U103 U104 a client's balance moves by what was fulfilled (1).
- Verdict: **Find: return-of-restored-pieces-never-arrives** (p633; also the `_node` receipt). The pending payments and open requests are outside payments `undecided` at u2 after it and its hub were restored: a lead. Two outside doubts are documented. k1's STREAM receipts and u2's ILP balance fit their lost windows, but were not matched one by one.

## h2

`load.py h2 --seconds 120 --faults all --seed 310 --restore york,nairobi,york --only payout,deposit,settle,review,policy,late,credit --rate 25 --disks 0.2`

- Requests: 2,719. Checks: 63,882, by 54 rules.
- Faults: 6 pause, 3 cut, 10 kill, 7 reset, 3 hub's site lost, and restored, 3 term, 1 old disk, 2 oneway, 1 backup store away.
- Flagged: C46 O43 after a hub's restore each transfer is credited, held or sent back once (2); B6 C44 U48 a paid payout is in the hub's statement (2); B6 C41 C44 U48 the hub moves a paid payout once (2).
- Verdict: Held. All flags are two bounced deposits of a lost window, which went back again when repeated, as documented. The hub has each once.

## n3

`load.py n3 --seconds 110 --faults none --seed 312 --restore k1,r1,u1+k2,k1 --policy u1,k1 --skip operate,packet,outside --remits 50 --hold 600`

- Requests: 11,102. Checks: 263,058, by 136 rules.
- Faults: 5 node's site lost, and restored.
- Flagged: C26 U21 no doubt stays once the receiver answers (1); C22 U15 O17 O22 a key has one result (2); C30 C31 each other receipt is a STREAM payer's (1); U57 U59 no return stays on its way (1); U59 nothing stays listed as on its way back (1); C35 U46 the books match the ledger and the balances (2).
- Verdict: **Finds: half-lost-return-never-ends** (p2427b), and the lead to **charged-pieces-never-come-back** (p3632). The books' and receipt flags are those two sums in `_node`, which the checker leaves out. Two rejected payments later cancelled: a lead. One inherited outside doubt: documented.

## h3

`load.py h3 --seconds 110 --faults none --seed 313 --restore york*,nairobi,york --blind 8 --absent u2,k2 --only payout,deposit,settle,review,policy,late,credit,pay --rate 25`

- Requests: 3,204. Checks: 107,552, by 89 rules.
- Faults: 4 hub's site lost, and restored.
- Flagged: C46 O43 after a hub's restore each transfer is credited, held or sent back once (3); B6 C44 U48 a paid payout is in the hub's statement (3); B6 C41 C44 U48 the hub moves a paid payout once (3).
- Verdict: Held, with lost windows of 10 to 12 s, a hub restored twice running and two nodes absent. Flags: three refunds to the hub's operator, as in h2; two traced to the hub's lines.

## n4

`load.py n4 --seconds 130 --faults none --seed 314 --restore u1,k1,u2 --blind 7 --skip operate,packet,outside,by_url --rate 25 --hold 800`

- Requests: 7,565. Checks: 203,469, by 132 rules.
- Faults: 3 node's site lost, and restored.
- Flagged: O37 a lost payment that is repeated ends as it did (1); C30 C31 each other receipt is a STREAM payer's (3); C27 U52 an invoice takes one payment, of what is due (1); C27 U52 an invoice is paid just if it has a payer (1); C28 U61 a firm quote costs and delivers its sums (4); U59 nothing stays listed as on its way back (5); C35 U46 the books match the ledger and the balances (2).
- Verdict: No new find. Invoice: known restored-invoice-is-paid-twice. Firm quotes' fees (two of four read) and p496 (also the stray receipt at d1): leads. Five listed returns: three reviews that the load left held (also the books' flags), and two that it returned to another address.

## r3

`load.py r3 --seconds 130 --faults none --seed 315 --retain u1 --restore r1,u1,u1 --blind 5 --late 10 --rate 20 --skip operate,packet,outside,by_url,policy`

- Requests: 5,196. Checks: 738,206, by 131 rules.
- Faults: 3 node's site lost, and restored.
- Flagged: C30 C31 each other receipt is a STREAM payer's (1); C27 U52 an invoice takes one payment, of what is due (3); C27 U52 an invoice is paid just if it has a payer (3); C34 U74 a return goes back once (1); U57 U59 no return stays on its way (1); C34 U71 a returned remittance reaches its payer (1); C29 U69 the sender hears what became of it (1); U59 nothing stays listed as on its way back (3); C35 U46 the books match the ledger and the balances (1).
- Verdict: No new find. Retention with two restores. Invoices: known (two of three read). p11397 came back in the lost window and the load repeated it, which the guide says not to do. The other listed returns, the books and the `_node` receipt are reviews left held.

## The project's checker

- `tests/checker run --seconds 90 --rate 25 --seed 3101 --standbys`: 70 checks ok, none failed; 57 faults.
- `tests/checker run --seconds 90 --rate 25 --seed 3102 --doomed --machines 4`: 71 checks ok, none failed; 60 faults.
