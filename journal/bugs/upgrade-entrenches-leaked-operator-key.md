# A hub's rolling upgrade put a rotated operator key in office for good

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** The key had been rotated at the primary alone. After the upgrade the leaked key created money, and no reload brought back the real one.
- **Cause:** Format 2 lists former keys in no order, so the first upgraded instance believed its own config, and all other keys counted as revoked.
- **Fix:** With standbys, the key that the log added last takes office. If a checkpoint hides that, the config's does, and is only assumed: [the first reload](plain-reload-restores-leaked-operator-key.md) can replace it.
- **Test:** `a_standbys_stale_config_does_not_bar_the_key_that_format_2_had_put_in_its_place` in the ledger's tests, and the script in `tests/bugs`.
- **Cost:** A hub with standbys that went back to an earlier key under format 2 may need an edit and two reloads after the upgrade.
- **What cannot be known:** After a checkpoint, format 2's data is the same whichever key came last. A stale standby's key then works, as it did in format 2, until the right config is reloaded.
- **Rejected:** Leaving the office empty until a reload. That would stop deposits at every such hub whose configs agree.
