# A name that was closed before the upgrade opened for a newcomer, who got its invoices

- **Found by:** independent testing of the operator's tools.
- **Showed as:** A plain `account add` succeeded, and the new owner was paid for the old invoice.
- **Cause:** Format 2 left no row when it closed an account that had no money.
- **Fix:** A name also counts as closed if any row of the history belongs to it. The index already has each owner.
- **Test:** The script in `tests/bugs`.
- **Cost:** One more lookup for each new account.
- **What cannot be known:** An account that format 2 closed with no history at all left nothing. Its name opens again, with nothing to hand over.
