# A folder that was backed up under 0.1 undid settings when it was restored

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** An old token returned, a customer was closed, and a hold went up.
- **Cause:** A folder with no `baseline.toml` was taken to have seen the journal's version.
- **Fix:** [Stamps](../config-baseline.md) say whether a file was edited from the version that the journal has, and nothing is wound back. Such a folder is believed only while the journal too is of the first format.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
