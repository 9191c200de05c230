# A peer that died after a large payment kept the other lanes' floors

- **Found by:** Independent testing of peers.
- **Showed as:** After a payment of 970 from a capital of 1,000, three live lanes were left with 10 each.
- **Cause:** A customer's claim on the floors lasted 5 s though its bundle had left, so the lane was filled from them again.
- **Fix:** The claim ends once it has been met and its credit used.
- **Test:** `load/live-peer-dies-with-the-floors`.
- **Cost:** Each of a run of such payments asks for the floors anew. With this and a trial fix for [crossing batches](crossing-batches-on-slow-line-drain-lanes.md), 375 simulated nodes at 200,000 packets a second delivered 99.10%, against 99.93% on a build without either and 99.56% at 7ee4699c. Each is one run, the builds differed in more, and the two fixes were not told apart.
