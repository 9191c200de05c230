# A corrected amount in a payroll with no keys

Without a `key` column a row is known by its receiver and amount. At 0873548 a corrected amount was therefore a new row, and the receiver
was paid both. The manual said so in bold.

| Option | Why not |
|---|---|
| Demand a `key` column | It refuses files that work today, and half-paid ones could not go on |
| Know a row by its receiver alone | It changes the keys of half-paid files, and a second row for one receiver is ordinary |
| Keep each receiver's rows at the node | Up to 3,000,000 more stored rows for a file, and none for files that 0873548 began |

A later run reads the account's pending payments and its history, and finds the batch's rows by working out the key that each payment would have had.
It refuses the file if a paid row has gone and its receiver has a new one. A row that failed may still be corrected.

It costs a later run one pass over the account's history. A first run, and a file with keys, pay nothing for it.
Two different files that run at the same moment are kept apart by [editions](bugs/keyless-payroll-pays-twice.md). A row whose receiver was changed is a new payment.
