# The new `remittance return` was refused by a node of 7ee4699c

- **Found by:** Independent testing of the fixes to remittances.
- **Showed as:** Exit 3, "this route takes no query".
- **Cause:** It always sent `wait_s` and `state`.
- **Fix:** On that refusal it checks the state itself, and asks without them.
- **Test:** `remittances/return-command-fails-at-released-node`.
- **Cost:** At such a node a take can still come between the check and the return.
