# A mistyped payout never ended after its hub's restore

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A payout of 300 to a mistyped key, ordered as the hub is lost, stays `pending` for good.
- **Cause:** No refusal ended a payout that the lost data may have paid, since the node could not tell whether the payee's account would be reopened.
- **Fix:** That of [the unanswered payout](unanswered-payout-never-returns.md).
- **Why `--strict` stays open:** Once the order has left, no rule can end it. Either the key was never a member, or its account was opened after the backup, was paid, and its node is now away. The payer and the restored hub are the same in both, and only the first may be given back.
- **Not tried:** Sending no transfer until the hub has said that its payee has an account, and journalling that. A mistyped order would then never leave. It needs a new question to the hub.
  Or a hub could pay no account until its backup has the opening, so that a refusal is proof. The hub would have to say when that holds, since it does not after `--accept-older` or `--without-backup`, nor at 7ee4699c.
- **Test:** `tests/bugs/hubs/mistyped-payout-never-ends-after-hubs-restore.py`.
- **Cost:** The payout waits for the operator.
