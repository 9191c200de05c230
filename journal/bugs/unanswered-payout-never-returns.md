# An unanswered payout never returned after its hub's restore

- **Found by:** Independent testing with a record of requests.
- **Showed as:** A payout of 900 to a key with no account is on its way when the hub is lost. It stays `pending` after the restore's finish.
- **Cause:** No refusal ended a payout that the lost data may have paid, since the node could not tell whether the payee's account would be reopened.
- **Fix:** A lasting refusal opens a review. If the operator returns that, the next refusal gives the payout back. The hub strikes it from the node's arrears, and from a page that crosses the refusal, or opening the account could still pay it. At first the refusal alone gave it back, which [could pay it twice](finish-returns-credited-payout.md).
- **Test:** `tests/bugs/hubs/unanswered-payout-never-returns.py`.
- **Cost:** The payout waits for the operator.
