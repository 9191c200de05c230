# An account that 7ee4699c had closed could not reopen with its token

- **Found by:** The checker's upgrade under faults. The fix of [replaced-token-works-again](replaced-token-works-again.md) brought it.
- **Showed as:** "has a token that was replaced", for a token that never was.
- **Cause:** That release noted a closed account's token among the replaced ones, and not which was the last.
- **Fix:** Such an account reopens as it did then, with any token that the operator gives and this release has not revoked.
- **Test:** `tests/checker` with `--upgrade-from`.
- **Cost:** That one reopening also accepts a token that 7ee4699c had replaced before it closed the account.
