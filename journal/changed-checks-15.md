# Changed checks, after 12,500 more worlds

A reader who wrote none of the changes read the code, and ran nothing. [The worlds' entry](bugs/untraced-worlds.md) has the seeds.

| Change | Verdict | What followed |
|---|---|---|
| The witness undoes a deadline's allowance for drift | As strict | |
| The witness gives a restarted node time for a reimbursement | As strict | |
| A payment is excused if its only point came in a run's last second | As strict | |
| A reimbursement is given room at a maker that scripts have filled | As strict | |
| A short maker is funded for a reimbursement of less than a cent | As strict | |
| An unproven part of a return is expected to be held | As strict | |
| A replaying hop may send a packet as often as it has it forgotten | As strict | |
| No way round a spent hold goes back through the sender | As strict | |
| Swallowed payments are looked for only during the first act | As strict | |
| A noticed flight is followed until the node has forgotten it | As strict | |
| What a hop denies before it can know that it was put back is excused | Weaker. It covered any `T01` before the halt, and nodes with mirrors, which must answer `R00` | Only "the bundle did not arrive" is excused, for a packet received before the rollback, at a node without mirrors, as the reader asked. A second reader found that weaker too, since a sender that hears a total must not believe the denial. So it was undone |
| A replay counts although its first copy never came to a connector | Weaker. It showed only that a replayer once had the packet | The hostile hop must have sent that condition again, or after its own Reject, as the reader asked |
| The operator's payment under a refund's key is expected to be paid | As strict | |
| The recorded backups of format 4 may grow old | As strict | |
| The test of old rejections waits for their reading | Weaker | It also repeats each kind while they are being read, as the reader asked |

Two more readers, who also ran nothing, read these.

| Change | Verdict | What followed |
|---|---|---|
| The strict form of that replay | As strict | |
| The strict form of the old rejections | As strict, but it judged money only by exit codes, and nothing proves that the reading is still under way | It compares the node's balances too. The rest is left |
| An outside payment that is listed after its local row is charged | As strict | |
| `only-backup-off-holds-later-payments` runs with a hub of this release | Weaker | Not kept, nor was [its fix](bugs/released-hubs-old-count-is-believed.md) |
| Five failing seeds are expected to fail, and 1001919 must hold | As strict | |
| `old-index-file-books-deposit-twice` takes any two rebuilds of one size, and `forgotten-packet-is-paid-again` has 200 s to set up | As strict | |

Nobody read the wait for a budget's deposit, which five new scripts took from three older ones.
