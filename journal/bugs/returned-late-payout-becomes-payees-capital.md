# Returning a payout that had come back gave it to the payee's operator

- **Found by:** independent testing of the fix to late returns, which made it.
- **Showed as:** The payee's equity grew by a customer's 100, and her payout read `paid` for good.
- **Cause:** Its review was treated as any deposit's, and a refund has no memo.
- **Fix:** Such a review can only be released.
- **Test:** `screening.rs` of the engine's rig, and the script.
- **Cost:** A closed account must be reopened to have the money.
