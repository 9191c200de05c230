# With the store down, a hub replaced a token and did not show the new one

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `ledger token add` exited with 4, and no known token worked. `ledger operator` likewise left the old key in the config.
- **Cause:** Both commands took "in force, but not backed up" for a failure.
- **Fix:** They show the token and write the config, as a node's commands do, and still exit with 4.
- **Test:** `tests/bugs/requests/hubs-new-token-is-never-shown.py` and `unconfirmed-operator-stays-out-of-config.py`.
- **Cost:** None.
