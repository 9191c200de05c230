# An unanswered payout never returned after its hub's restore

- **Found by:** Independent testing with a record of requests.
- **Showed as:** A payout of 900 to a key with no account is on its way when the hub is lost. It stays `pending` after the restore's finish.
- **Cause:** No refusal ended a payout that the lost data may have paid, since the node could not tell whether the payee's account would be reopened.
- **Fix:** The hub refuses a repeat only as `restoring` until the finish, and after it while the payee's node is asking after a lost account. So a lasting refusal gives the payout back. The hub strikes it from the node's arrears, and from a page that crosses the refusal, or opening the account could still pay it. A hub of 7ee4699c shows its finish by how it refuses a withdrawal of nothing.
- **Test:** `tests/bugs/hubs/unanswered-payout-never-returns.py`.
- **Cost:** None.
