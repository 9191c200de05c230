# On thin capital, payments are refused for as long as the busiest nodes stay away

**A limit.** No division of the capital can help the lanes that refuse most.

- **Found by:** The simulator. It has not been run on real processes.
- **Shows as:** With 300 nodes and 60,000 packets a second, on holds that cover 4 s of their traffic, 98.4% to 98.9% is delivered once the two busiest are killed, where 99.9% is the target. 4724764 delivers 98.96%, with 8 payments in part. Now none is.
- **Cause:** All 5,846 payments that got `busy` in one run were to one receiver, and were turned away at their corridors' windows. That receiver also had 93% of all tries that were set back.
  Of those, 45% met a lane with too little credit, 25% a ladder that was not deep enough, and 14% a lane at its cap.
- **Why credit cannot follow better:** A trace 13 s after the kill shows that the lanes which refuse most already have their whole hold limit as their target. The two into the receiver have limits of 5,421 and 2,727 CAD, and carry about four times that in a second.
  More credit would break the operators' bounds, and the ladders' depth is the makers' own setting. Only higher limits or faster top-ups would carry more. Traffic over a limit is promised a temporary error, and gets one.
- **Test:** `scale/thin-capital-stays-busy`, with 60 nodes, which expects that bounded outcome. **Its refusals have another cause.** The kill leaves one maker of three, so nobody confirms its price, and payments with slippage rightly wait: nine in ten failed tries say so.
  With six makers the same network delivers all. The case of 300 nodes takes minutes on many cores, and no smaller one has been found.
