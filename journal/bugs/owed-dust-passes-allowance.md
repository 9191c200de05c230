# Dust was not limited if it was marked as a reimbursement

- **Found by:** independent testing of makers.
- **Showed as:** 20,000 bundles of a billionth were credited to an account with no client.
- **Cause:** Any account could be reimbursed.
- **Fix:** [A record of each delivery](../delivery-records.md) is needed, and limits the sum.
- **Test:** `packets::no_account_is_reimbursed_for_a_packet_that_it_was_never_given`.
- **Cost:** None.
