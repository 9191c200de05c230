# Late answers of no value shut a link between honest nodes

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** With no fault, on a line of 10 Mbit/s, 51 of 66 payments failed with T05.
- **Cause:** A relay says `Forget` only for a Fulfill that it has counted. A neighbour that made its free packets late filled the next hop's 8 MiB of kept Fulfills, which then refused all of the relay's bundles.
- **Fix:** Dust is kept in room of its own, where the oldest gives way. A late Fulfill of more than dust is blamed on the neighbour, so [its bound ends that](late-tenths-of-a-cent-shut-honest-link.md).
- **Rejected:** To say `Forget` for a late Fulfill: a repeat after a crash could then be paid twice. To treat only packets of nothing so: a billionth would do as well.
- **Test:** `peers/late-answers-shut-honest-link`.
- **Cost:** Under such a flood, a packet of dust that is repeated after a crash can be forwarded twice.
