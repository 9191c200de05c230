# Narrowing the excuses that traced seeds had earned

[Tracing 8,000 seeds](random-world.md#8000-more-seeds) changed thirteen of the world's checks or steps by more than their cases needed. A second reading found that.

| Eased in | What is still excused |
|---|---|
| 368575bb | Nothing. It hid [a fault of the node](bugs/peer-without-open-is-never-asked-again.md) |
| 82e3245b | Its excuse is gone. In its place, a flight that the node called overdue counts as judged by a closing, even after a crash |
| 2521aaab | On a reopened lane, its loss up to the value of the flights that its closing judged |
| 5c4d75d0 | Copies of the very packets that a replaying hop had, and no more of them than tries went through it |
| 02625d3b | A low hold whose limit, less what its payee counted and denied, is too small for the payment |
| 7cc1d36c | One hub, which the node counts as down, and where its books have more in a hold than the ledger |
| 5da81da4 | The maker that refused for want of money, and owns too little, gets the reimbursement's worth once |
| 78236b81 | A restored node writes off as much as that lane's books went back |
| b25f1c7e | A payment to a liar is stopped only if it is seen to trickle. The stop and the charge must be taken |
| caca44ca | A row that is fetched again stays until 64 others have been. The real cache keeps 65,536 |
| a778f245 | A return's wait for a failing store, until 120 s after the last fault |
| 97c0d8ad | A lost row's key may pay again a day after the node's own time of the finish, as the guide says |
| 2a0a9ffb | A key whose approval has just expired is taken, or refused because its account is frozen |

## A wrong guess

Seed 610865 was put down to flights that had left unmarked, and still failed with that excuse. They were marked. The node had called them overdue, crashed, and closed the lane.
Their answers came while its `Forget` waited for the disk. The witness gives all flights more time at a start, so it took the Fulfills for timely, and counted none as judged.
A third flight's Reject came then too. The seed moved before the count of such a flight's value was tried on it.

## Sweeps

| Build | Seeds | Failed |
|---|---|---|
| 2a66b836, with the first nine | 1 to 350, and 300 from 640,001 | 134, 241 and 640144, which all fail without them too |
| 833e2e16, with the witness's strict checks | 100 from 641,001 | 641065, which fails at 71b54b71 too |
| f09a3895, with all | 1 to 350, and 200 from 642,001 | None |

None of these three is traced to its cause.

| Seed | As far as is known |
|---|---|
| 640144 | In a calm world a firm quote's payment sent nothing for 30 s: "the maker has no live price" |
| 641065 | A cancellation was refused because old history could not be read. The seed has moved |
| 612492 | With the witness's strict checks, a taken STREAM packet is listed as unpaid in full. Any hostile node used to excuse that |
