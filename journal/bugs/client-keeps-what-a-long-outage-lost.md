# An ILP client kept what a long outage of its node had lost

- **Found by:** Trying to break the fix to `client-takes-its-balance-at-each-crash`. Independent testing found the form with a hung next hop.
- **Showed as:** It fulfilled its own packet of 100 at another node while its node was down for 45 s, and then had 200. The same came of a short outage, if the next hop hung for 15 s after the restart. The loss was drift on the honest lane.
- **Cause:** Two timers ran while nobody could speak. The next hop dropped a Fulfill after 20 to 40 s, and then answered as for a packet that never came. The question about it expired after 15 s, which freed the reserve.
- **Fix:** A kept Fulfill ages only while its peer is heard, on a connection that has lasted 20 s. A question stays in flight, with its amount reserved, until it is answered or the operator closes the lane. A stop does not wait for it, since the next run asks again.
- **Turned down:** Judging the reserve as a peer's doubt is judged. Accounts have no blame and no write-off, and the hub cannot say whose packet a loss was.
- **Test:** The script, which has both forms, and the engine's `asking` tests.
- **Cost:** While a next hop is away, what clients had out to it at the crash stays reserved. If such a packet converts, it keeps its price for that long. A node keeps the Fulfills of an absent peer, up to the usual 8 MiB.
- **Not covered:** A next hop of an earlier version still drops its Fulfills. A packet that expires while its node runs or is cut off gets R00 and is never charged, so a Fulfill that comes too late for it is drift within the lane's bound.
