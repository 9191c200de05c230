# An ILP client keeps what a long pause of its node has lost

**Still open.**

- **Found by:** Review of the fix of [client-keeps-what-a-long-outage-lost](client-keeps-what-a-long-outage-lost.md).
- **Shows as:** It fulfils its own packet of 100 at another node while its node is paused for 20 s, and then has 200. The loss is drift on the honest lane, within that lane's bound.
- **Cause:** A packet that expires while its node runs gets R00, and its reserve is freed. The late Fulfill is charged to nobody.
- **Tried:** Nothing yet. The reserve could stay until the next hop has answered, as it does after a restart.
- **Test:** `peers/client-keeps-what-a-long-pause-lost`, which is expected to fail.
