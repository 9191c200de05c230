# On a drained node, a payment that had sent nothing outlasted its timeout

- **Found by:** Independent testing of clients' requests against the promises.
- **Showed as:** A payment with a timeout of 3 s, to a receiver that was down, was still `pending` 20 s after a drain, with its amount reserved. It ended only after the next start, without its real cause.
- **Cause:** A drained node set its payments aside with no timer.
- **Fix:** They are looked at once more, at their timeout. One that must first ask its receiver what has arrived still waits for the next start, since a drained node sends nothing.
- **Test:** `payments/drain-outlasts-timeout`.
- **Cost:** None.
