# A retried cancel undid a charged local remittance

- **Found by:** Independent testing of the operator's tools, at [the fix for its first cancel](cancel-ends-undecided-local-repeat.md).
- **Showed as:** A quoted remittance to the node's own bureau was paid out and lost. The operator charged its repeat and released the review. Its sender's cancel, or a second till, then came before the clerk, so the cash went out twice.
- **Cause:** The clerk's repeats of `take` and `paid-out` found no review, since only the charge makes the payment again. Nothing noted them.
- **Fix:** During a restore, or while any payment is undecided, those requests are kept in a row for their account and id. Money from this node that arrives under that id is kept for the key, as one from another node is. If `paid-out` was noted, it is `taken`, and the next `paid-out` books it.
- **Wrong guess:** That the remade remittance needs no release. It is a try that may be old, so it does.
- **Test:** `restores/retried-cancel-undoes-charged-local-remittance`.
- **Cost:** A new kind of row, which counts against the account's free rows. The requests still get 404, now once the row is on disk.
- **Limits:** A request that first comes between the charge and the release is refused, and not kept. To keep it would let an account block the return of any review that a restore has left to the operator.
