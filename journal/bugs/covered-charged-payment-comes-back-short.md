# A covered payment that was charged comes `back` with half its money

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** 989 of a covered 1,900 had arrived when the operator charged the doubt. All of that came back, and the payment read `covered` and `back` with 1,019.98 restored. The operator kept the rest.
- **Cause:** [An earlier fix](charged-pieces-never-come-back.md) lowered the minimum to what had arrived, but left the charge for the rest, as if the customer had accepted less.
- **Fix:** What was charged and never arrived counts as having come back, and leaves `recovered` again. The receiver's word decides that, as it does for any doubt. But a flight that was overdue at the charge may yet cost the node money, and the receiver may be in league with the customer. So that part is held for review.
- **Test:** `remittances/covered-charged-payment-comes-back-short`, `remittances/uncovered-charged-payment-loses-only-the-way-back`, and `remittances/charged-overdue-piece-is-held-for-review`.
- **Cost:** Three stored sums, and a review after such an outage.
- **Limits:** If nothing had arrived, there is no return, and the charge stands. A receiver on 7ee4699c does not say what it took.
