# One reload with a member's key as the operator barred that member's payouts for good

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** Its funded payout was returned, also after the slip was put right.
- **Cause:** Any key that a config named was listed as an operator, and a former operator may make no movement.
- **Fix:** A key that has a member's account does not take office, and the log says so. A ledger that already lists such a member keeps its holds working, but its payouts stay barred: nothing there tells it from a leaked key.
- **Test:** `a_members_key_never_takes_office` in the ledger's tests, and the script in `tests/bugs`.
- **Cost:** A new operator key must have no account yet.
