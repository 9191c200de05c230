# The operator could return a remittance that a restore had made wait again

- **Found by:** Independent testing of remittances.
- **Showed as:** 19.96 USD went back of one that was paid out.
- **Cause:** Only the account's requests waited for the sender's answer.
- **Fix:** So do the operator's return and release, and the sender's own cancellation.
- **Test:** `restores/review-is-decided-again-after-restore`.
- **Cost:** They wait up to a day for a silent sender.
