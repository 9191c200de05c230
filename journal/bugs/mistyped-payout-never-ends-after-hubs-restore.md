# A mistyped payout never ended after its hub's restore

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A payout of 300 to a mistyped key, ordered as the hub is lost, stays `pending` for good.
- **Cause:** No refusal ended a payout that the lost data may have paid, since the node could not tell whether the payee's account would be reopened.
- **Fix:** That of [the unanswered payout](unanswered-payout-never-returns.md).
- **Test:** `tests/bugs/hubs/mistyped-payout-never-ends-after-hubs-restore.py`.
- **Cost:** The payout waits for the operator.
