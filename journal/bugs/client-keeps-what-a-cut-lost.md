# An ILP client keeps a packet whose Fulfill a cut made late

**Still open.**

- **Found by:** Review of the fix of [client-keeps-what-a-long-pause-lost](client-keeps-what-a-long-pause-lost.md).
- **Shows as:** The client gets R00 and is not charged, though the other end was paid. The node bears that as drift, within the lane's bound. A pause of under a second at the deadline does the same.
- **Cause:** A node that runs rejects a packet at its deadline.
- **Why it stays:** Nothing tells a cut from a next hop that holds its answer back. If the packet waited, that hop could fulfil as late as it liked, and a connector whose own sender has gone would pay without limit.
- **Test:** `peers/client-keeps-what-a-cut-lost`, which is expected to fail.
