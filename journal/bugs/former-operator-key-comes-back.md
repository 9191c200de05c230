# A hub's rotated operator key created money again after a restore

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** With the backed-up config, the leaked key deposited 1,000,000 USD.
- **Cause:** The config alone said who the operator was.
- **Fix:** The ledger records who is in office. A former key returns only if the config is edited to it while the hub runs, and never by a start.
- **Test:** `a_replaced_key_returns_by_an_edit_and_never_by_an_old_config` in the ledger's tests, and the script in `tests/bugs`.
- **Cost:** A new record, which format version 2 cannot read. The first start after the upgrade believes its config.
