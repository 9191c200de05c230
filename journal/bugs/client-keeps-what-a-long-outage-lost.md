# An ILP client keeps what a long outage of its node has lost

**Still open.**

- **Found by:** Trying to break the fix to `client-takes-its-balance-at-each-crash`.
- **Shows as:** It fulfils its own packet of 100 at another node while its node is down for 45 s, and then has 200. The loss is drift on the honest lane, within that lane's bound.
- **Cause:** The next hop keeps a Fulfill for 20 to 40 s. Asked later, it answers as for a packet that never came, and the reserve is freed.
- **Tried:** Asking after the restart, which ends it for shorter outages. The reserve could stay in doubt and be judged as a peer's is, but accounts have no blame and no write-off.
- **Test:** `peers/client-keeps-what-a-long-outage-lost`, which is expected to fail.
