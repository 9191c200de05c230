# A settled payment between two accounts of one node leaves its receipt open for ever

**Open.**

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A payment between two accounts of one node that is charged or written off leaves its receipt open for ever. No money is wrong.
- **Cause:** A receipt at home is closed only when its payment ends as `partial`.
- **Test:** `payments/abandoned-own-swap-stays-arriving`, which is expected to fail.
