# A return that was refused during a restore undid a later take

- **Found by:** Independent testing of fixes. It came from the fix for [a cancelled local remittance](cancelled-local-remittance-is-paid-out.md), and was never released.
- **Showed as:** The backup had a remittance from the same node as taken. `remittance return --taken` got exit 4, and the clerk's `take` then succeeded. The finish repaid the sender with no review, and `paid-out` was refused.
- **Cause:** A `take` under the key that already had it was answered before anything was noted or checked. The finish passed over whatever had a key.
- **Fix:** Every `take` that could have the remittance is noted during a restore, and none succeeds while it is asked back. If both were asked for, in either order, the finish makes it a review and drops the return.
- **Test:** `restores/refused-return-undoes-a-confirmed-take` and `contested-local-remittance-waits-for-operator`.
- **Cost:** A bureau that repeats both a `take` and its return needs the operator's release, and then returns it again.
