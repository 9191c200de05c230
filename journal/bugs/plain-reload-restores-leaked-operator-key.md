# After an upgrade, a reload of a hub's stale config puts a replaced operator key back in office

**Still open.**

- **Found by:** Independent testing of the fixes to hubs and prices.
- **Shows as:** Under 4724764 a hub's operator key is rotated at the primary alone. After a rolling upgrade the real key is in office. Its config is reloaded, and it deposits. The standby takes over and rightly keeps it. Then the standby gets a SIGHUP with no edit: the leaked key creates money, and the real one is refused.
- **Cause:** `Standing::Assumed` never ends. `appoint` returns early when a reload names the key in office, and `note_caller` promotes only `Unused`. So `record_operator` lets any reload from a used folder bring back any former key. By the code that also holds for a config from a backup, at any later time, though both configs agreed at the upgrade.
- **Tried:** Nothing yet.
- **Test:** `operations/plain-reload-restores-leaked-operator-key`, which is expected to fail.
