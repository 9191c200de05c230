# The Fulfills kept for a peer add up over restarts

- **Found by:** Independent testing, by reading. It was then shown on real processes.
- **Showed as:** A neighbour sent packets of nothing with bulky answers, and never said `Forget`. After five restarts the relay kept 18 MiB of its Fulfills, where the limit is 4 MiB for dust and 12 in all. Without the restarts it kept 2 MiB.
- **Cause:** A Fulfill that is read from the journal counts against no limit, since the peer may have said `Forget` for it. It is swept only when the peer sends money on a connection that is 20 s old, or is removed. So each run can add a limit's worth.
- **Not taken:** No fix was built. To count them as money would give an honest peer T05 after a restart until the sweep, because [its `Forget` does not free them](replay-after-start-counted-twice.md). To count them as dust would drop Fulfills of money that a crashed peer has yet to ask for, and the record does not say which were dust.
- **Fix:** With [flights](../flights.md), Fulfills that are read from the journal count against the limit, and `Open` frees those that the peer has forgotten. A bundle of nothing has no kept answer, so the test now sends millionths. They left 18.3 MiB, and now leave 4.0.
- **Test:** `peers/restarts-add-up-kept-fulfills`.
