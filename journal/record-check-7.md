# Records at ece702f6

Made on the unchanged release program, with fresh seeds, up to seven at a time on six cores of a shared machine. They say nothing of timing or overload.

24 runs, which are all that were made. One gave no verdict. The other 23 have 28,438 requests, 196 faults and 537,481 checks. Each flagged rule was read by hand.
No record showed a panic, a process that could not start, or money lost or doubled beyond what the guide leaves to the operator. A script did show a row paid twice.

New in the harness:

- The operator of `desk.py` repeats a lost approval with `--again`, and charges or fails each listed row to the same node by how it had ended.
- `inherit.py` tries every verb on requests and files that waited in the backup, across two restores and restarts.

## Finds

| Rank | Name | What goes wrong | From | At 29c1ea05 |
|---|---|---|---|---|
| 1 | `half-repeated-file-loses-its-approval` | A repeated run cancels an inherited file's last row, so `approve --again` finds no file. Another row is then paid 200 for 100, or never charged | Reading 6141ea57 | The same loss. A build from before 6141ea57 held |
| 2 | `sale-undoes-unlisted-purchase-at-any-price` | A real sale at another price undoes a purchase from before the upgrade, and a maker goes 1,400 long with a limit of 1,000 | Reading 21b46db1 | The same |
| 2 | `release-drops-repeated-cancel` | The repeated cancel of a lost row to the same node exits 4 while that is a review. After the release a clerk can take it | Records d8 and d10 | The same |

Each script showed its bug at least twice, and passed its control twice. Reading bc81ef5e, cbc270ec and bb382daa found nothing, and they got no scripts of their own.

## Runs

| Run | Command | Requests | Faults | Checks | Verdict |
|---|---|---|---|---|---|
| l1 | `load.py --seed 9101 --seconds 60 --rate 25 --upgrade 1` | 1,906 | 46 | 70,539 | Held, from 7ee4699c. Three rules flagged the fields of the open `upgrade-changes-old-events`. With those two fields taken out of the record, none does |
| l2 | `load.py --seed 9102 --seconds 70 --rate 25 --restore u1,york+k1 --policy u1,k1 --skip packet,operate --gap 2` | 4,231 | 12 | 116,358 | Held. Five rules, below |
| l3 | `load.py --seed 9103 --seconds 25 --rate 30 --faults none` | 1,430 | 0 | 49,275 | Held. `plant.py` on it: **30 of 30 planted errors caught** |
| l4 | `load.py --seed 9104 --seconds 70 --rate 25 --policy u2,k2,u1 --retain u1,k1 --skip operate,policy --gap 1` | 3,767 | 46 | 104,930 | Held |
| l5 | `load.py --seed 9105 --seconds 60 --rate 25 --restore york,nairobi --skip packet,outside,by_url --gap 2` | 3,193 | 13 | 85,455 | Held |
| l6 | `load.py --seed 9106 --seconds 60 --rate 25 --gap .8 --disks 5 --power .5 --hold 500` | 2,651 | 27 | 93,507 | Held. One outside payment is in doubt after a lost answer, as documented |
| d1 | `desk.py --seed 9201 --seconds 3 --restore a --dark 4 --local 1 --policy 1` | 235 | 1 | 348 | Held |
| d2 | `desk.py --seed 9202 --seconds 3 --restore a --dark 4 --local 1` | 277 | 1 | 456 | Held |
| d3 | `desk.py --seed 9203 --seconds 3 --restore a --dark 5 --policy 1 --workers 5` | 512 | 1 | 647 | Two rules, one row. A repeated cancel read `nothing` for its first try, before the lost retry was booked. It was paid once |
| d4 | `desk.py --seed 9204 --seconds 8 --retain 1 --restore a --dark 4 --local 1 --long 1` | | | | No verdict: the harness asked for old history while the store was down. d11 stands in |
| d5 | `desk.py --seed 9205 --seconds 8 --policy 1 --local 1 --plant 1` | 194 | 0 | 311 | **3 of 3 planted errors caught:** a row doubled, a row lost, a refund doubled |
| d6 | `desk.py --seed 9206 --seconds 30 --faults 1 --policy 1 --local 1` | 388 | 10 | 683 | Held |
| d7 | `desk.py --seed 9207 --seconds 4 --restore hub --dark 4 --policy 1 --local 1` | 235 | 1 | 391 | Held |
| d8 | `desk.py --seed 9208 --seconds 3 --restore a --dark 4 --local 1 --policy 1 --twice 1` | 541 | 2 | 771 | **Led to `release-drops-repeated-cancel`.** Another row was unpaid and uncharged, since two retries found their ids closed. That is put down to the lost books, and was not traced |
| d9 | `desk.py --seed 9209 --seconds 3 --restore a --dark 4 --local 1 --policy 1` | 289 | 1 | 419 | Held |
| d10 | `desk.py --seed 9210 --seconds 3 --restore a --dark 4 --local 1 --policy 0` | 299 | 1 | 542 | The same find, on two rows |
| d11 | `desk.py --seed 9211 --seconds 5 --retain 1 --restore a --local 1 --long 1` | 327 | 1 | 617 | Held. Its window had only three requests |
| m1 | `monkey.py --seed 9301 --seconds 25 --wide 1 --policy 1 --faults 1` | 2,430 | 10 | 3,378 | Held |
| m2 | `monkey.py --seed 9302 --seconds 4 --wide 1 --policy 1 --restore ab` | 2,074 | 2 | 2,934 | One node's equity fell by 37.63 and the other's rose by that, apart from underwriting. The harness settles no lost window. Not traced to payments |
| m3 | `monkey.py --seed 9303 --seconds 15 --faults 1 --retain 1` | 2,588 | 4 | 5,250 | Held |
| i1, i2 | `inherit.py --seed 9401`, `9402` | 384 | 10 | 282 | Held, but no row was paid, so they show only that nothing crashed |
| i3, i4 | `inherit.py --seed 9403`, `9404`, now with last retries | 487 | 7 | 388 | Held. 104 rows were paid, each once |

The flags of l2:

- C22 and U15: payments that were rejected after a restore have a `failed` row, and their repeat gets 403, as intended. None of the 18 such rows sent anything.
- C26: an outside payment that the backup had under way is `abandoned`, and the load does not settle it.
- C30: a shop lacks exactly one receipt of its lost window, 265.940043276, which the load does not credit.
- U105: a connector lacks exactly one packet of the lost window, which the guide leaves to the operator.

## Not covered

- Only `desk.py` and `inherit.py` give `--again` or decide rows before the finish, and few of the desk's approvals were inherited. `load.py` keeps the older steps.
- Lost receipts and returns are not credited, the desk decides no reviews, and its rows are in one currency. No record was aimed at hedges, or at a swap that is charged by its figures.
- No record has an upgrade together with a policy or a restore, so none has the several requests under one key of bb382daa.
- l4 is probably too short for rows to reach the store. Records with a node's restore have no ILP clients' packets.
- No errors were planted for `monkey.py` or `inherit.py`. Fairness between the lanes of a short account was not measured.

Leads, not run: eight later hedges should do what the upgrade does in the second find. An inherited row that is approved again, and refused in its turn, seems to wait unlisted until the finish cancels it.
