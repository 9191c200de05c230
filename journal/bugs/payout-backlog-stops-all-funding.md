# A backlog of payouts stopped all settlement at a hub

- **Found by:** independent testing of settlement.
- **Showed as:** 1,792 payouts stayed pending after an outage, and nothing was captured or asked back.
- **Cause:** On connecting, the node sent every front payout to learn whether it was paid, and began again whenever the hub was busy.
- **Fix:** That step is gone: the statement shows a payout whose answer was lost. Orders on holds go first, and a backlog goes on where a busy hub stopped it.
- **Test:** The script, and the tests of lost answers in `funding/tests/payouts.rs`.
- **Cost:** A payout that an older release had paid, and whose line it had read without the answer, is ended only once it is funded again. It is still paid once.
