# A hub's standby reloads a config that names another operator, and says nothing

- **Found by:** running a node and a hub on three machines by the manual.
- **Shows as:** `hub.operator` is replaced in a standby's config only. `tallow reload` there says `Reloaded`, and the old key stays in office. The primary's reload is refused, and so is the standby's once it serves.
- **Cause:** A hub learns who is in office when it starts to serve, so `HubOperator::config_problem` has nothing to compare with at a standby.
- **Fix:** The trial replay of each log that a standby checks leaves the key in office behind. A reload has the standby read the log first.
- **Its kind:** A reload was a signal, so the command could not know how it went, and could ask before the file was read. It is now a signed order that
  is answered when done, at a mirror too. It also said `Reloaded` of edits that need a restart, of a certificate that could not be read, and of a list of
  mirrors that was refused. `mirrors apply` dropped a mirror that an old config lacked, and showed no difference. A settings file in UTF-16 was not read.
- **Tests:** `operations/hub-standby-reloads-other-operator`, `operations/reload-hides-edits`.
