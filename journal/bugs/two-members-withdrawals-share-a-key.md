# Two members' withdrawals shared a key

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** An operator who matches by `key` after a restore takes one member's 300 for another's, and never pays them.
- **Cause:** A node derives the key from the account and the customer's key alone.
- **Fix:** Each withdrawal has a `fingerprint`, of member and key, and the guide matches by that. `key` could not change: it is promised to be the payout's `subject`, and a record from before the upgrade would no longer match, which pays twice. To change it only at a collision would depend on the order of the repeats.
- **Test:** `tests/bugs/hubs/two-members-withdrawals-share-a-key.py`.
- **Cost:** A program must read the new field, or match by `member` too.
