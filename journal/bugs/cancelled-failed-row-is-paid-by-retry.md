# Cancelled failed row is paid by retry

- **Found by:** Independent testing of clients.
- **Showed as:** A failed row and a returned one were cancelled with exit 0. `--retry-failed` then paid 305 in place of 5.
- **Cause:** `cancel` marked only a payment that was still being sent.
- **Fix:** `cancel_ended` marks one that has failed or goes back, also when the answer to the cancel itself brings word of a return. The mark raises no event. A try that a restore found paid under another is no longer called stopped.
- **Test:** `remittances/cancelled-failed-row-is-paid-by-retry`.
- **Cost:** One more row in the history. A cancel does not stop a retry that has already looked the row up.
