# On thin capital, payments are refused for as long as the busiest nodes stay away

**Still open.**

- **Found by:** The simulator. It has not been run on real processes.
- **Shows as:** With 300 nodes whose holds cover 4 s of their traffic, 98.87% is delivered once the two busiest are killed, where 99.9% is the target. 4724764 delivers 98.96%, with 8 payments in part. Now none is.
- **Cause:** All 5,846 payments that got `busy` were to one receiver, and were turned away at their corridors' windows. That receiver also had 93% of all tries that were set back.
  Of those, 45% met a lane with too little credit, 25% a ladder that was not deep enough, and 14% a lane at its cap. So the refusals look like a real lack of room on the routes that are left.
- **Not known:** Whether those routes' limits would allow more, if credit followed the traffic better. No fix has been tried.
- **Test:** `scale/thin-capital-stays-busy`, with 60 nodes. Its refusals were not shown to have the same cause. Without the kill it delivers all.
