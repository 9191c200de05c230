# A hub's finish returned a credited payout

- **Found by:** Independent testing of the fixes of hubs.
- **Showed as:** If a hub's restore is finished before a lost account is reopened, a payout of 100 that its payee has credited goes back to its payer too.
- **Cause:** The fix of [the unanswered payout](unanswered-payout-never-returns.md) took a finished hub's refusal for proof that the payout was never made. Its guard needed the payee to be asking after its arrears, which it was in no run.
- **Fix:** The payout stays pending, and [gets a review](../hub-arrears.md#what-only-the-operator-knows). Reopening the account ends both. The node no longer probes a hub of 7ee4699c for its finish, so there the review opens at the first refusal.
- **Test:** `tests/bugs/hubs/finish-returns-credited-payout.py`, and `p7_a_payout_whose_answer_was_lost_with_the_hub_is_not_given_back`.
- **Cost:** A mistyped payout that was on its way when the hub was lost waits for the operator. The node cannot tell it from this one.
