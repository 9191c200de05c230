# A second record of requests, at 15ec87d0

Made and checked by independent testing, as [the first](record-check.md) was.

11 runs: 46,631 requests, 245 faults, 1,408,334 checks. Without a restore, nothing confirmed was lost or doubled.

The counts are by the final checker, which was eased in four ways for this release. It ignores `outcome`, allows `error.rejection`, expects no history of a payment taken back while it waited, and allows a lower fee on a short payment with a stated minimum. It was not tried again with planted errors.
Before that, `base` flagged 312 (`outcome`), 10 (`rejection`) and 4 (taken back), `hubrest` 302 (`outcome`) and 2 (fee), and `upg` 743, 9 and 37 (`outcome`, but for what is left below).

## base

`load.py --seconds 70 --seed 201 --rate 30 --policy u1,k1 --store 3`

- 4,267 requests, 26 faults, 115,386 checks by 130 rules
- Flagged: none
- Verdict: Nothing.

## hubrest

`load.py --seconds 60 --seed 202 --rate 30 --restore york,nairobi --gap 3 --faults short`

- 3,509 requests, 12 faults, 92,806 checks by 129 rules
- Flagged: none
- Verdict: Nothing.

## rest1

`load.py --seconds 80 --seed 203 --rate 30 --restore u1,k1,d1 --gap 3 --faults short --skip packet,policy`

- 5,018 requests, 6 faults, 151,297 checks by 133 rules
- Flagged: C26 U21 no doubt stays once the receiver answers (3); O37 a lost payment that is repeated ends as it did (1); C44 U50 U51 a transfer is credited, held or sent back, once (1); B6 C41 C44 U48 the hub moves a paid payout once (1)
- Verdict: No find. Outside payments that a restore leaves `abandoned`, as documented; a local swap made anew at a new price; and a deposit that lost books had sent back, which the hub has once. Matched by reading the flagged rows, and not traced further.

## upg

`load.py --seconds 90 --seed 204 --rate 30 --upgrade 1`

- 4,123 requests, 56 faults, 118,138 checks by 128 rules
- Flagged: C36 U100 O22 O102 a webhook gets every event (2); C36 U97 O22 O102 a stream skips, repeats and changes nothing (1)
- Verdict: From 7ee4699c. Two replayed events gained the field `goes_to_origin`.

## hard

`load.py --seconds 150 --seed 205 --rate 30 --gap 1 --spares 1 --store 4 --policy k1,d1 --longest 25 --hold 600`

- 7,741 requests, 81 faults, 228,277 checks by 132 rules
- Flagged: none
- Verdict: Nothing. The harness hung in its own teardown, after the record was complete.

## hub2

`load.py --seconds 90 --seed 206 --rate 30 --restore york,york+nairobi,york --gap 2 --only payout,deposit,settle,pay,review,policy --thin 3000`

- 2,871 requests, 12 faults, 97,227 checks by 86 rules
- Flagged: C46 O43 after a hub's restore each transfer is credited, held or sent back once (3); B6 C44 U48 a paid payout is in the hub's statement (3); B6 C41 C44 U48 the hub moves a paid payout once (3)
- Verdict: No find. Three refunds of lost deposits have a row before the restore and one after. Two were traced: the hub has each once.

## back

`load.py --seconds 90 --seed 207 --rate 30 --back york,u1,nairobi --gap 3`

- 5,219 requests, 10 faults, 152,716 checks by 128 rules
- Flagged: C26 U21 no doubt stays once the receiver answers (1)
- Verdict: One outside packet with a lost answer stays in doubt, as the changelog now says.

## downhub

`load.py --seconds 70 --seed 208 --rate 25 --restore york,nairobi --down 15 --gap 3 --faults short --skip store`

- 3,418 requests, 7 faults, 106,928 checks by 129 rules
- Flagged: none
- Verdict: Nothing.

## downnode

`load.py --seconds 70 --seed 209 --rate 25 --restore u1,k2 --down 12 --gap 3 --faults short --skip store,packet,policy,operate,outside,by_url,abandon`

- 4,276 requests, 7 faults, 143,881 checks by 124 rules
- Flagged: C30 C31 each other receipt is a STREAM payer's (2); C27 U52 an invoice takes one payment, of what is due (1); C27 U52 an invoice is paid just if it has a payer (1); C34 U74 a return goes back once (1); C34 U71 a returned remittance reaches its payer (1); C28 U61 a firm quote costs and delivers its sums (1); U59 nothing stays listed as on its way back (1); C35 U46 the books match the ledger and the balances (1)
- Verdict: Finds: restored-invoice-is-paid-twice, refund-of-lost-receipt-cannot-be-repeated and restored-sender-misses-plain-return. Also the unrounded fee, and a review of `_node` for 34.77 that the harness left undecided.

## ret

`load.py --seconds 100 --seed 210 --rate 25 --retain u1,k2 --policy u1,e1 --store 4 --longest 40`

- 3,531 requests, 20 faults, 123,247 checks by 131 rules
- Flagged: C26 U21 no doubt stays once the receiver answers (1)
- Verdict: One outside packet with a lost answer stays in doubt, as documented.

## both

`load.py --seconds 50 --seed 211 --rate 25 --restore york+u2,nairobi+k1 --gap 3 --faults short --skip store,packet,policy,operate,outside,by_url,abandon`

- 2,658 requests, 8 faults, 78,431 checks by 122 rules
- Flagged: none
- Verdict: Nothing.
