# A hub's rotated operator key still spent what lay in its account

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** A node that ran on the old key funded a hold, and paid 500 USD away.
- **Cause:** Only movements were refused to a former operator.
- **Fix:** It funds no hold either.
- **Test:** `a_replaced_key_funds_no_hold` in the ledger's tests.
- **Cost:** None.
