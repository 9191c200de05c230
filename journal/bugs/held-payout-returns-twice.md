# A held payout's return was announced twice

- **Found by:** Independent testing of recent fixes.
- **Showed as:** Two `payout` events with the state `returned` and different ids: one when the money was held, and one at its release.
- **Cause:** The release writes the payout's row again, to book it in the statement, and each row was an event.
- **Fix:** That row raises none. The release has its `review` event.
- **Test:** `settlement/held-payout-returns-twice`.
- **Cost:** One lookup for the event of a returned payout.
