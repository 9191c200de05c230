# `status` hid a hub that was down after a restart

- **Found by:** independent testing of operations.
- **Showed as:** No problem and no metric for a hub where customers had balances.
- **Cause:** Only accounts with a lane or a payout were in memory.
- **Fix:** Every account that the hub has reported is journalled, and so listed.
- **Test:** The script.
- **Cost:** None.
