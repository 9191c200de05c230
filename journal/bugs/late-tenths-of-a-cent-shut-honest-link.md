# Late packets just over dust hold up a link between honest nodes

**Still open.**

- **Found by:** Independent testing of recent fixes.
- **Shows as:** With no fault, on a line of 10 Mbit/s, 6 of 67 payments met T05 until their timeout.
- **Cause:** That of [late answers](late-answers-shut-honest-link.md). These are no dust, so they are kept. Each is blamed on the neighbour, whose bound of 1,500 would end it only after some twenty minutes.
- **Tried:** [To keep them without their data](tenths-of-a-cent-shut-honest-link.md), which brought it down from 30 of 67. To drop them could have real money paid twice.
- **Test:** `peers/late-answers-shut-honest-link --tenths`, which is expected to fail.
