# A node's outages can cost its ILP clients more than one sender's limits

**Still open.**

- **Found by:** Review of the fix of [client-robbed-at-each-pause](client-robbed-at-each-pause.md).
- **Shows as:** Over seven pauses, clients take more than a lane's bound, or a local account's balance, and are not paid. Each packet is listed as unpaid, and the node itself loses nothing unless its operator pays them.
- **Cause:** The limit is for each pair of a lane and a client. The node's own accounts have none by value.
- **Why it stays:** With one limit for a lane, any sender behind it could use that up at a client of its own, and shut every client to the lane. A local account that is left with such packets is most often an honest connector, which would stop after a restart or two.
- **Not tried:** Either limit, with a share of it kept for each client.
- **Test:** `peers/outages-cost-clients-more-than-a-bound`, in both forms, which is expected to fail.
