# With a capital, the split of a short account was unfair

- **Found by:** Independent testing at scale.
- **Showed as:** A Jain's index of 0.56 to 0.62 in `short-account.toml` with `sizing = "operator"`.
- **Cause:** Two. With a capital a lane asked for money only once half of its part was used, so it had no share in the income before that. And the measure took a lane to want its whole hold limit, though with that sizing the limits add up to many times the capital.
- **Fix:** In a short account a lane asks at a quarter, as it does without a capital. The lab works out each lane's part from the planned capital, and keeps its quarter. The index is 0.82 with the new measure alone, and 0.98 with both.
- **Again:** That 0.98 was one lucky run, and unrelated changes gave 0.93. Lanes that lent lost their open credit and their claim to be repaid. With [that fixed](../fair-shares.md#a-short-accounts-split-held-only-by-chance) it is 0.99, and 0.967 to 0.984 on three other seeds.
- **Test:** `scale/shared-capital-looks-unfair`.
- **Cost:** A short account with a capital may send its hub more, smaller top-ups.
- **Tried first:** A measure that took the part and the trigger from the node. A [second reader](../changed-checks-4.md) judged it eased, and it was undone.
