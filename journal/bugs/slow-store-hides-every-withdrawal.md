# A slow store hid every withdrawal

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** With 1.2 s for each answer of the store, and a withdrawal a second, every `ledger withdrawals` was refused.
- **Cause:** A list waited for the backup to have the very latest withdrawal.
- **Fix:** Another fix gave a point 8 s in place of 2 before its store counts as down, so the list now waits for it.
- **Test:** `tests/bugs/hubs/slow-store-hides-every-withdrawal.py`.
- **Cost:** A list takes as long as a point. A store whose points take over 8 s still hides the whole list.
