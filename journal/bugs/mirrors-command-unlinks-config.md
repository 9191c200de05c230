# `tallow mirrors` and `init-standby` replace a config that is a link

- **Found by:** running a node on three machines by the manual, with its config linked into a checkout.
- **Shows as:** The link becomes a plain file of mode 0600. Its target lacks the change, and later edits there have no effect.
- **Cause:** Both renamed a new file over the config's path, where `token reset` follows the link and keeps the mode.
- **Fix:** All commands that change a config use `edit_toml`.
- **Test:** `operations/mirrors-command-unlinks-config`, also with `--standby`.
