# Late packets just over dust hold up a link between honest nodes

- **Found by:** Independent testing of recent fixes.
- **Showed as:** With no fault, on a line of 10 Mbit/s, 6 of 67 payments met T05 until their timeout.
- **Cause:** That of [late answers](late-answers-shut-honest-link.md). These are no dust, so they are kept. Each is blamed on the neighbour, whose bound of 1,500 would end it only after some twenty minutes.
- **Tried:** [To keep them without their data](tenths-of-a-cent-shut-honest-link.md), which brought it down from 30 of 67. To drop them could have real money paid twice.
- **Fix:** With [flights](../flights.md), `Forget` follows a late Fulfill too. None of 66 payments then failed.
- **Test:** `peers/late-answers-shut-honest-link --tenths`.
