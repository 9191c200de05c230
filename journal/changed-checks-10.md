# Checks that were changed after 7ee4699c

Read up to 57ea7bd0, by a second reader who wrote none of them. From diffs and sources only: nothing was built or run.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Reason | Strict form |
|---|---|---|---|
| 89e659b0* | Three of the checker's checks of remittances | One to a hostile node may now end as `returning`, with nothing restored. That is right for pieces, but it is excused in every run, also for those sent whole. CI never passes `--pieces`. Could hide: a whole remittance to such a node that is charged, not delivered and never given back. | Excuse it only if the order's mode was not `whole`. |
| 4239a3da | What a world's ILP client has lost | A seed failed because the node cannot tell whose flights a closed lane lost. The check and the manual were changed, and not the node. Where more flights were judged, on any lanes, than the client had open, any loss from zero to all of its open packets passes. Could hide: a client that is charged for a packet which nobody took. | Count only the lanes that its packets took, and ask that all customers' shares add up to each lane's loss. |
| 55858f3c | An invoice's gifts | Fulfilled packets through a hop that replays now allow the whole amount again too. The witness's bound of d1a902fd still holds, so little is lost. Could hide: a payer that is told of less than arrived, on such a route. | Allow only what the witness saw replayed. |

## Doubtful

| Commit | Check | Reason | Would settle it |
|---|---|---|---|
| eecc6bee | The meter of fairness | It was changed after a miss, which went from 0.919 to 1.000 with the same engine. The reason is sound, and the real skew still shows. But it now counts what the node ordered, and not what the hub funded. Only the waits would show a lane whose orders are not carried out. | Ask at the end that each lane was funded as ordered. |
| 2b0a5d04 | A world's hub, once its store has ended | Two seeds hung, because a hub now lists no withdrawal while its store is down. The script does what an operator must. But the rule's own test asks only for the list and the statement, and 19d0fb71 let a withdrawal that is asked for by its number through. | Ask for that too. |

## Confirmed

| Commits | Why |
|---|---|
| d1a902fd, 4cdc9dd2, 333200ab, 98647620, b293f7a2, 8e699f27, 064266d6, 46e3a096, a5a2d7a4 | Stricter: each takes back all or most of an easing or a doubt of [the ninth reading](changed-checks-9.md). 4cdc9dd2 and 333200ab go by the node's own word, but only to narrow an excuse. Makers keep their reserve where payments must pass. |
| 462f73b8 | Stricter: two indices of 0.95 are demanded again, by the new meter. The open bug's script has a new workload, and both of its old ones must now pass. |
| 8e8f7fee | Stricter: four more seeds, beside the old three and with the same limits. |
| 1b357531, 22e0dfe5, 5ee62bb7, 10e9b068, cd7a0611, 5ef4c67d, e2d9bd57, bf2ff5b1 | Stricter. |
| 19d0fb71, 48fa814a | The product's rule changed, and the new outcome is pinned, now across a restart too. All that was asked before still is, except that `abandon` with a charge is reached only through `restore --charge`. |
| 17b70bdf, a089339b, 3ba983cf | The check was wrong, and it is still exact. The witness now judges every accepted snapshot, and counts one that it cannot find as bad. |
| cbc2d8aa, 296cc915, 709bb48b* | More faults. A missing object is excused only after the script has lost the store. Half of the storms part the primary instead of striking it. The check of size has five trials of 400,000, for three of 500,000. |
| c17b178d, e623d7c5, db190089, 18ecb920, 41e6c699, cf318f8e, 0ea03664, c942a342, f90b3e33, d51e72e5, aabc55cc | Checks were only added, or moved with their code, or are built differently. |
| 16035e86, 68962d53 | The lab was wrong: the witness missed a judged flight, and a keeper began before its process knew of it. The first also feeds the count that 4239a3da excuses by. |
| 19060888, 8fe1db70, d454da2e, 700e681f, 91dfe952 | Stricter. 19060888 changes a workload after a broken rule was missed, but only adds crashes, with the same seeds and threshold. |

Since this reading, the hub also withholds a single withdrawal that its backup lacks, with a test, and the checker excuses `returning` only for a remittance in pieces.

An upgrade run of f3f98339 failed `an_incoming_payment_is_not_overpaid`: a payer that still ran 0873548 brought 11.371137 USD to an invoice of 11.37, which is one relay's fee too much. That release lists overpaying as a known bug.
The check now allows the documented 0.02 USD, only where such a payer brought money. That eases upgrade runs. Whether today's payer can do the same, when it changes to a cheaper route, was not tested.
A second reader confirmed the payer's release, but finds the allowance too wide: it also covers new payers until their last instance is upgraded, and those that share the invoice. That release's listed causes are other ones.
