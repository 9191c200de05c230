# A hub's standby reloads a config that names another operator, and says nothing

- **Found by:** running a node and a hub on three machines by the manual.
- **Shows as:** `hub.operator` is replaced in a standby's config only. `tallow reload` there says `Reloaded`, and the old key stays in office. The primary's reload is refused, and so is the standby's once it serves.
- **Cause:** A hub learns who is in office when it starts to serve, so `HubOperator::config_problem` has nothing to compare with at a standby.
- **Open.** The standby needs the key from the log, as a node's has its tokens through `Machine::preview`.
- **Test:** `operations/hub-standby-reloads-other-operator`.
