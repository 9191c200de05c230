# An operator's token could pay from `_node`

- **Found by:** independent testing of the fixes to refunds and repeats
- **Showed as:** The money of a failed return was spent, and the return then got 422.
- **Cause:** The fix for [closed-account-repeat](closed-account-repeat.md) took `_node` for a closed account, and the engine lets that one pay.
- **Fix:** Routes with a key refuse that name.
- **Test:** `tests/bugs/business/own-account-can-be-spent.py`
- **Cost:** None.
