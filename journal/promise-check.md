# Every promise, checked after the last change

The checks here were chosen and run by someone who wrote none of the product. Clients recorded what they sent and got back while processes failed, and each record was held against the promises.

## Verdict

**On 91b0a39d no run showed a loss or a wrong answer. On the final code, f3f98339, 12 of 13 runs held** (seeds 5001 to 5013). In the upgrade with seed 5003, an invoice of 67.60 USD received 0.0044 too much, [as in one other run](changed-checks-10.md). That record passes the eased check. [Some promises were not checked](#what-was-not-checked).

## The promises, and how each was checked

*Checker* is [`tests/checker`](../tests/checker/README.md), whose 75 checks [the manual](../docs/promises.md) names. The other names are the scripts `tests/bugs/*/NAME-in-a-storm.py`.

| Promise | By | What the record must show |
|---|---|---|
| P1: a peer costs at most the hold plus the cap | Checker | Each lane's loss and exposure, by the hub's figures, beside a hostile maker |
| P2: on disk before it is answered | Checker | No counter falls. Nothing is confirmed without a mirror |
| P3: never under the minimum | Checker | Each payment, to the billionth |
| P4: no expired or earlier snapshot | Checker | No swap beats the live prices. No sequence number falls |
| P5: over a cap, an error and no queue | Checker | The excess gets a `T` code before any held packet is let go |
| P6: no funded settlement is lost | Checker | Each deposit and payout is once in the hub's statement |
| P7: faults cost time, never a right answer | All | Every order ends once and stays, through kills, pauses, cuts, old and empty disks, takeovers, a lost machine and a rolling upgrade from 0873548 |
| Keys, states, fees, invoices, refunds, screening, statements, events, tokens, Interledger | Checker | As the manual lists them |
| Firm quotes, atomic payments, payees, statuses, returns and covers | Checker | Exact sums, no part shown, one decision, and no status that goes back |
| Batches of checks, quotes, payments and remittances | `par-and-batches` | One answer for each line. A bad line spoils only itself. One of two racing clerks wins |
| Par between hubs | `par-and-batches` | One for one, and no sample over the limit. Operators lose only lost flights |
| Payments go on while a hub is down | `par-and-batches` | More than a hold arrives, amid faults at both nodes and the other hub |
| A restore loses only the last seconds | `site-lost` | No payment confirmed over 10 s before the site or its store was lost is missing |
| After the guide's steps, a repeat is made once | `site-lost` | Every balance is exact. No payment, firm quote, payout, credit or deposit counts twice, and no remittance is handed over twice. After `peer claim` the nodes' books add up to what the hub owes |
| An outside receiver is paid once, even if the store was down | `site-lost --store-down` | The wallet's own count, after `restore --undecided`, `--charge` and `--send` |
| A restored hub loses nobody's money | `site-lost --hub` | The same balances, and the hub owes just what was paid in |
| Old history stays readable, and its keys stay used | `old-history` | An old key gives its payment or 503. The history has each payment once, also after a restore |
| Erasure takes the old names, only those, and for good | `old-history` | Every history entry before, after, and after a restore |
| An allowance holds, and an approval acts once | `days-and-approvals` | Approval races rejection at a node and at a hub. One wins, and just that happens |
| A hub's days add up, and a failed withdrawal comes back once | `days-and-approvals` | Statements follow on, never change, verify, and sum to what the hub owes |

## Can the checks fail?

Thirteen of the checker's checks had no doctored record, among them P5's only check, `every_order_ends` and `hubs_conserve_money`. Each now has one, and catches it.
Every check of the four scripts is tried on a doctored copy of the record in every run. One also found a real bug that had already been fixed: seed 132 below.

## What was not checked

- **F1 to F3 at their stated sizes, and the four targets for speed and scale.** These runs had a few nodes on one machine, at 30 to 60 requests a second in the checker. F1 is a known issue.
- Forged snapshots, bad preimages and false routes, since no client here speaks the peer protocol. A loss of power, since a kill keeps unsynced writes.
- An S3 store: the store was a folder. A restore with a standby, with faults at the peer, or of a node and its hub together.
- That the window which `status` names is the right one, and how old a hub's backup is.
- That erased bytes are gone from the disks and the store. Only the API's answers were read.
- That a payment which lacks credit while its hub is down is told so in about 2 s. Par against a hostile peer.
- The newer features during an upgrade. A maker's desk and the treasury's warnings.

`owed`, `earned` and `lost` are the nodes' own figures, tied to the hub's and the customers' only through sums. In the scripts, a cut misses links that peers dial at an announced address.

## What the manual had lost

Against 7ee4699c, the shorter manual had dropped the 2 s within which a hub's outage is reported, what restarts and restores do to a waiting approval, that failing a withdrawal uses an allowance, and a warning about old machines that still run.
Its list of promises lacked restores, retention, erasure, par, catching up on an old disk, and a clause of each of F1 to F3. All are back.
One promise is narrower: a remittance is paid out or returned only *at an honest receiver*, and the checker now lets one stay `returning` at the hostile node.

## Every run

```sh
python3 tests/checker run --tallow PROGRAM --doctor --seed SEED OPTIONS
TALLOW_BIN=PROGRAM STORM_SEED=SEED STORM_SECONDS=SECONDS PYTHONPATH=tests/bugs/support python3 tests/bugs/*/NAME-in-a-storm.py OPTION
```

A seed fixes the draws, but not the timing. The machine was busy with other tests throughout.


### The same set, on 91b0a39d

| Run | Seed | Result |
|---|---|---|
| Checker `--seconds 60 --rate 60` | 3001 | 72 checks hold and 0 fail, 94 doctored records caught. 6120 payments, 308 remittances, 37 faults. Worst loss 11% of the bound. Stalled 11.8 s |
| Checker `--standbys --seconds 40 --rate 30` | 3002 | 68 checks hold and 0 fail, 96 doctored records caught. 2820 payments, 271 remittances, 25 faults. Worst loss 0% of the bound. Stalled 2.3 s |
| Checker `--upgrade-from 0873548 --seconds 40 --rate 30` | 3003 | 64 checks hold and 0 fail, 87 doctored records caught. 2733 payments, 0 remittances, 46 faults. Worst loss 0% of the bound. Stalled 0.6 s |
| Checker `--standbys --upgrade-from 0873548 --seconds 40 --rate 30` | 3004 | 60 checks hold and 0 fail, 89 doctored records caught. 2449 payments, 0 remittances, 63 faults. Worst loss 1% of the bound. Stalled 2.7 s |
| Checker `--doomed --machines 4 --seconds 30 --rate 30` | 3005 | 69 checks hold and 0 fail, 97 doctored records caught. 2106 payments, 246 remittances, 21 faults. Worst loss 0% of the bound. Stalled 0.6 s |
| Checker `--quiet --seconds 85 --rate 30` | 3006 | 72 checks hold and 0 fail, 94 doctored records caught. 890 payments, 73 remittances, 20 faults. Worst loss 10% of the bound. Stalled 3.0 s |
| `par-and-batches`, 90 s | 3007 | 12 of 12 checks hold. 97 faults, 2111 complete, 3 returned, 16 failed, 363 firm quotes, up to 599.999989728 moved at par |
| `days-and-approvals`, 60 s | 3008 | 10 of 10 checks hold. 57 faults, 349 requests, 61 withdrawals, 39 days, 1065 payments |
| `site-lost`, 20 s | 3009 | 10 of 10 checks hold. 16 faults, 1503 requests, 29 payments missing from the last 3.5 s, 1 outside charged and 1 not, operators gained 0.00 and 0.00 |
| `site-lost --store-down`, 20 s | 3010 | 10 of 10 checks hold. 15 faults, 1623 requests, 22 payments missing, 11 outside charged and 2 not, operators gained 0.00 and 0.00 |
| `site-lost --hub`, 20 s | 3011 | 10 of 10 checks hold. 14 faults, 1451 requests, operators gained 0.00 and 0.00 |
| `site-lost`, 20 s | 3012 | 10 of 10 checks hold. 14 faults, 1440 requests, 1 payments missing from the last 0.0 s, 1 outside charged and 1 not, operators gained 0.00 and 0.00 |
| `old-history`, 30 s | 3013 | 6 of 6 checks hold. 21 faults, 68260 payments, 79 MiB left the disk, old keys got 200 (464 times), 503 (198 times) |

### While the scripts were written

*Early* is a build from before the last fixes, with no `peer claim`. *Later* is 91b0a39d. The scripts gained checks between these runs.

Six runs failed. Five were faults of the scripts.

| Build | Run | Seed | Cause |
|---|---|---|---|
| Early | `site-lost --hub`, 8 s | 103 | The check forgot that a credit comes out of the operator's equity |
| Early | `days-and-approvals`, 60 s | 112, 115 | The check took a returned payout's state for a string. The history gives an object |
| Early | `par-and-batches`, 120 s | 124 | Two faults saved their old disks in one folder |
| Early | `old-history`, 30 s | 155 | A starting node refused `erase`, and the script did not ask again |
| Early | `site-lost` without `peer claim` and `--undecided`, 8 s | 132 | 8 USD stayed in the peer's hold, which is the loss that `peer claim` now mends. Seed 131 passed |

These passed:

| Build | Run | Seeds |
|---|---|---|
| Early | Checker `--seconds 90` | 81001 |
| Early | Checker `--standbys --upgrade-from 0873548 --seconds 40 --rate 30` | 81002 |
| Later | All six forms of the scripts, 8 s | 1 |
| Early | `days-and-approvals`, 100 s | 142 |
| Early | `days-and-approvals`, 40 s | 121, 122 |
| Early | `days-and-approvals`, 8 s | 102, 123 |
| Early | `old-history`, 8 s | 104 |
| Early | `par-and-batches`, 120 s | 124, 141 |
| Early | `par-and-batches`, 60 s | 111, 114 |
| Early | `par-and-batches`, 8 s | 101, 151, 152, 153, 154 |
| Early | `site-lost --hub`, 30 s | 113 |
| Early | `site-lost --hub`, 8 s | 125, 126 |
| Later | `days-and-approvals`, 8 s | 411, 412, 413, 414, 415, 416, 417, 418 |
| Later | `old-history`, 30 s | 155 |
| Later | `par-and-batches`, 8 s | 401, 402, 403, 404, 405, 406, 407, 408 |
| Later | `site-lost --hub`, 8 s | 241, 242, 243, 441, 442, 443, 444 |
| Later | `site-lost --store-down`, 8 s | 202, 204, 221, 222, 223, 431, 432, 433, 434 |
| Later | `site-lost`, 8 s | 201, 203, 211, 212, 213, 231, 232, 233, 421, 422, 423, 424, 451, 452, 453, 454 |
