# A record of clients' requests, checked against the promises at 103faf8e

Nine runs on real processes: 44,189 requests, 342 faults and 800 waits for approval. **No run flagged a new bug.** Without a restore or an upgrade, nothing confirmed was lost or doubled.
Its eight finds came from reading, and are shown by their own scripts. Each showed at least twice, and its control held.

The load script and checker are those of independent testing, with these added: `--policy` (two approvers race, and sometimes reject), `--retain` (rows are pushed to the store, and old requests repeated), `--back` (a site runs on an old snapshot, then gets its latest data), `--spares`, claims and undecided payments after a restore, and statuses that are signed together. The new rules have met no planted error.

## base

`load.py --seconds 60 --seed 101 --rate 30`

- Requests: 3,224: 1481 pay, 408 look, 204 firm, 191 cancel, 148 take, 105 payout, 103 invoice, 86 setup, 80 refund, 57 return, 52 paid-out, 48 check, 39 conflict, 35 abandon, 34 returned, 30 operate, 27 release, 18 reversal, 17 credit, 11 unquote, 10 slip, 9 unfreeze, 9 freeze, 8 void, 7 reopen, 7 close
- Faults: 37: 15 kill, 8 pause, 5 reset, 4 cut, 3 oneway, 1 damaged disk, 1 backup store away
- Checks: 91,385 by 127 rules. Flagged: none
- Verdict: Nothing.

## ret1

`load.py --seconds 110 --seed 102 --rate 30 --retain u1,k2 --policy u1,k1,e1 --store 4`

- Requests: 4,915: 2278 pay, 581 look, 295 cancel, 256 firm, 222 take, 176 payout, 138 invoice, 125 refund, 96 setup, 89 return, 80 reversal, 75 paid-out, 68 conflict, 57 abandon, 54 returned, 54 operate, 54 check, 52 credit, 45 release, 22 slip, 19 void, 19 reopen, 19 close, 17 unquote, 12 unfreeze, 12 freeze
- Faults: 53: 20 kill, 11 backup store away, 6 reset, 4 oneway, 3 term, 3 pause, 3 cut, 2 old disk, 1 empty disk
- Approvals: 340
- Checks: 139,286 by 131 rules. Flagged: U21 abandoning costs at most what is in doubt [abandoned-firm-quote-overdraws-account] (1)
- Verdict: Known: abandoned-firm-quote-overdraws-account. Over 100 MiB of rows left each retaining disk.

## back1

`load.py --seconds 90 --seed 103 --rate 30 --back york,u1,nairobi --gap 3`

- Requests: 5,413: 2543 pay, 664 look, 359 cancel, 289 firm, 247 take, 198 payout, 146 refund, 137 invoice, 90 return, 90 paid-out, 86 setup, 74 conflict, 68 check, 55 returned, 55 abandon, 53 credit, 47 release, 44 operate, 42 reversal, 22 unquote, 22 slip, 20 void, 18 unfreeze, 18 freeze, 13 reopen, 13 close
- Faults: 16: 4 kill, 3 reset, 3 pause, 2 oneway, 2 hub goes back, and gets its latest data again, 1 node goes back, and gets its latest data again, 1 backup store away
- Checks: 142,370 by 128 rules. Flagged: none
- Verdict: Nothing.

## rest1

`load.py --seconds 70 --seed 104 --rate 30 --restore u1,york+k1 --policy u1 --gap 3 --faults short`

- Requests: 3,966: 1781 pay, 458 look, 258 take, 217 firm, 198 cancel, 142 payout, 113 invoice, 93 paid-out, 86 setup, 85 refund, 80 return, 63 returned, 61 conflict, 48 operate, 46 release, 44 check, 44 abandon, 22 credit, 18 reversal, 16 slip, 13 unquote, 13 unfreeze, 13 reopen, 13 freeze, 13 close, 12 write-off, 12 void, 4 claim
- Faults: 6: 2 node's site lost, and restored, 1 term, 1 reset, 1 kill, 1 hub's site lost, and restored
- Checks: 160,798 by 137 rules. Flagged: C9 C20 O1 B10 every request ends (2); C26 U21 no doubt stays once the receiver answers (1); O37 a lost payment that is repeated ends as it did (1); U21 abandoning costs at most what is in doubt [abandoned-firm-quote-overdraws-account] (3); C32 U44 U45 a frozen or closed account begins no payment (1); B2 C24 U18 U55 the receiver has exactly what the sender was told (1); C34 U74 a return goes back once (1); C28 U61 a firm quote costs and delivers its sums (1); U57 U59 no return stays on its way (1); C34 U71 a returned remittance reaches its payer (1); C29 U69 the sender hears what became of it (1); U59 nothing stays listed as on its way back (1); U105 U113 a connector is paid for what it carried, or it is listed (1); C30 U102 U103 U104 a client's balance moves by what was fulfilled (1)
- Verdict: All known: repeat-after-restore-overstates-delivery (and a firm quote's sums, taken for its sibling), abandoned-firm-quote-overdraws-account, and repeated-release-counts-again, which kept two requests asking for approval without end. The rest are the guide's rows for a lost window, which the harness does not settle: a return, a freeze or closing, an ILP client's and a connector's packets, and an `abandoned` outside payment. These were matched by kind, and not each traced. One client died of an error in the harness, since mended. 20 payments were undecided.

## spare1

`load.py --seconds 150 --seed 105 --rate 30 --spares 2 --gap 1 --policy k1,d1`

- Requests: 8,238: 3761 pay, 1024 look, 504 firm, 502 cancel, 412 take, 293 payout, 242 refund, 229 invoice, 136 paid-out, 126 return, 111 conflict, 110 check, 106 operate, 104 returned, 96 abandon, 86 setup, 74 reversal, 74 release, 72 credit, 34 slip, 28 reopen, 28 close, 24 void, 24 unquote, 19 unfreeze, 19 freeze
- Faults: 75: 20 kill, 16 pause, 9 oneway, 8 reset, 6 cut, 5 old disk, 4 term, 3 damaged disk, 3 backup store away, 1 handover
- Approvals: 341
- Checks: 205,075 by 131 rules. Flagged: U21 abandoning costs at most what is in doubt [abandoned-firm-quote-overdraws-account] (2); C28 U58 U71 a covered customer gets all back [refused-cancellation-loses-cover] (2)
- Verdict: Known: abandoned-firm-quote-overdraws-account and refused-cancellation-loses-cover. The record does not count swaps of mirrors.

## upg1

`load.py --seconds 90 --seed 106 --rate 30 --upgrade 1`

- Requests: 4,150: 2072 pay, 366 look, 204 firm, 203 cancel, 193 payout, 161 refund, 139 take, 133 invoice, 89 return, 86 setup, 63 release, 57 conflict, 49 paid-out, 46 abandon, 44 operate, 39 credit, 37 returned, 37 check, 26 reversal, 19 void, 18 slip, 17 reopen, 17 close, 13 unfreeze, 13 freeze, 9 unquote
- Faults: 58: 21 upgrade, 10 pause, 9 kill, 5 reset, 5 cut, 2 oneway, 2 old disk, 2 damaged disk, 1 term, 1 backup store away
- Checks: 116,711 by 128 rules. Flagged: U21 abandoning costs at most what is in doubt [abandoned-firm-quote-overdraws-account] (1); blame needs a loss on the next lane (34); C41 a hub conserves money (1); C4 U79 equity moves by income, and by nothing else (1)
- Verdict: From 0873548. Known: old-node-keeps-failed-withdrawal (423.88 KES, both the equity and the hub's sum), abandoned-firm-quote-overdraws-account, and 34 blames with no loss, matched to upgrade-after-crash-blames-honest-peer by kind only.

## upg2

`load.py --seconds 70 --seed 107 --rate 30 --upgrade 1 --skip remit`

- Requests: 2,814: 1797 pay, 190 payout, 134 refund, 121 invoice, 86 setup, 74 return, 54 conflict, 54 cancel, 48 reversal, 48 operate, 48 credit, 43 release, 31 abandon, 18 slip, 16 void, 14 reopen, 14 close, 12 unfreeze, 12 freeze
- Faults: 41: 21 upgrade, 6 kill, 4 old disk, 3 reset, 3 pause, 2 term, 1 rolling restart of everything, 1 oneway
- Checks: 94,709 by 111 rules. Flagged: none
- Verdict: From 7ee4699c, without remittances, which break (upgrade-cannot-read-statuses, statuses-do-not-cross-releases). Nothing.

## ret2

`load.py --seconds 130 --seed 108 --rate 30 --retain k1,d1 --policy k1 --store 9 --who k1,d1,nairobi,r3 --gap 1 --wobble 0.001 --spares 1`

- Requests: 7,060: 3372 pay, 844 look, 370 take, 370 cancel, 366 firm, 255 refund, 230 payout, 198 invoice, 121 paid-out, 107 returned, 105 return, 96 setup, 96 conflict, 80 operate, 80 check, 75 abandon, 72 release, 40 credit, 37 reversal, 27 unquote, 24 void, 21 slip, 19 unfreeze, 19 freeze, 18 reopen, 18 close
- Faults: 50: 13 kill, 8 backup store away, 6 pause, 6 cut, 4 reset, 3 oneway, 3 old disk, 3 damaged disk, 2 term, 2 handover
- Approvals: 119
- Checks: 190,849 by 132 rules. Flagged: U57 U59 no return stays on its way (1); C29 U69 the sender hears what became of it (1); U59 nothing stays listed as on its way back (1)
- Verdict: One return stayed on its way: it needed 134.5 KES for a euro, and the market gave 132.9. That is documented (UW11).

## rest2

`load.py --seconds 70 --seed 109 --rate 30 --restore r1,nairobi,m1 --gap 3 --faults short`

- Requests: 4,409: 1948 pay, 532 look, 281 cancel, 264 firm, 246 take, 147 payout, 138 refund, 122 invoice, 91 paid-out, 86 setup, 62 return, 62 conflict, 58 check, 48 reversal, 47 abandon, 43 returned, 38 release, 38 operate, 37 credit, 27 write-off, 18 reopen, 18 close, 15 unquote, 12 slip, 9 claim, 8 void, 7 unfreeze, 7 freeze
- Faults: 6: 2 node's site lost, and restored, 2 cut, 1 pause, 1 hub's site lost, and restored
- Checks: 115,657 by 133 rules. Flagged: C34 U74 a return goes back once (1); C34 U71 a returned remittance reaches its payer (1); B6 C44 U48 a paid payout is in the hub's statement (1); B6 C41 C44 U48 the hub moves a paid payout once (1); C30 U102 U103 U104 a client's balance moves by what was fulfilled (1); C4 U79 equity moves by income, and by nothing else (1)
- Verdict: Known: a withdrawal that a restored hub lost (OW12, restored-hub-drops-unseen-withdrawal), restored-sender-never-hears-of-return, and an ILP client's lost packets.
