# A row that 7ee4699c had retried was paid again after a restore

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** 200 arrived for 100, with exit 0.
- **Cause:** That release sent no try's number, and the receiver's silence passed for proof.
- **Fix:** As for [a lost second try](lost-second-try-is-paid-twice.md). A repeat also asks about three tries beyond its own, in case failed runs were left out.
- **Test:** `restores/released-nodes-retried-row-is-paid-twice`.
- **Cost:** During a restore, a refund or retried row that had not arrived leaves four failed tries.
