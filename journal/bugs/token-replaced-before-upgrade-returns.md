# An admin token that was replaced before the upgrade came back at a restore

- **Found by:** independent testing of the operator's tools.
- **Showed as:** Restored from an old backup on an empty disk, the node took the leaked token, and revoked the one that had replaced it.
- **Cause:** Format 2 recorded no tokens, so the backup's passed for a new one.
- **Fix:** A node notes that it ran without that record. There, a token that a new or restored folder finds in its config, and that no instance serves with, counts as replaced, at a standby too. A config that `init` has just written is exempt. The changelog says to renew the backups.
- **Test:** `after_an_upgrade_a_restored_config_brings_in_no_token_that_the_node_does_not_know` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** At an upgraded node, a token that is put into a restored config before its first start stays off, since the two configs look the same. Another one and a reload mend that, as the log says.
- **What cannot be known:** An old file beside an intact folder is [the same as an edit](config-edit-cannot-be-told.md).
