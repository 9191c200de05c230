# A payment that ran out of time was reported as F08

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** An outside payment delivered nine packets until its timeout, and ended `partial` with the F08 that had sized its first.
- **Cause:** Every refusal was kept as the cause until another replaced it.
- **Fix:** A delivery clears a final code, and an F08 that only sizes the next packet is kept in the log of attempts alone.
- **Test:** `connectors/timeout-is-reported-as-f08`.
- **Cost:** None.
