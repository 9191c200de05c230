# A saved config took the backup back to the old store

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A node with no standby was rebuilt from a config that was saved before `backup set`. It filled the old store with no problem shown, and confirmed a revocation. After a restore from the new store, the revoked token paid.
- **Cause:** A [left store](takeover-goes-back-to-old-store.md) was recorded only if there was a standby, on the wrong guess that only another instance can miss a move.
- **Fix:** It is always recorded.
- **Test:** `stores/saved-config-goes-back-to-old-store`, and `stores/lone-node-goes-back-to-a-left-store` for the way back.
- **Cost:** Going back to a left store takes `backup set` while the process runs. A standby of 7ee4699c cannot be added after a move.
- **Left:** A move by an edit of the config, or while the process is stopped, is still not recorded.
