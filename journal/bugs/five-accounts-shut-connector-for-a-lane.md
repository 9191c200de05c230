# Five customers together shut a connector to all who come by the same lane

**Still open.**

- **Found by:** Review of [the fix for one customer](free-packets-shut-connector-for-a-lane.md).
- **Shows as:** Five accounts of one node each send 5,600 billionths, which their own receiver answers with R00, and go on sending. Another customer's payments through that connector fail with T05. With four accounts, they completed.
- **Cause:** The last node's allowance for unpaid packets is for a whole lane. The first node gives each account a quarter of it, and does not limit their sum.
- **Why it stays:** The last node cannot tell the accounts apart, and a smaller share only raises the number that it takes.
- **Test:** `peers/five-accounts-shut-connector-for-a-lane`.
