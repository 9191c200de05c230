# `upgrade-config` drops a webhook's new secret without a word

- **Found by:** running a node and a hub on three machines by the manual.
- **Shows as:** A leaked secret is replaced in an old config. The reload says to run `upgrade-config`, which lists no difference. The problem leaves `status`, and the leaked secret stays in force.
- **Cause:** It compared the config with an export, which hides secrets, and passed over entries that differed in nothing else.
- **Fix:** It asks the node about those entries in a dry run, and lists each whose secret is new. That covers a connector's token too.
- **Test:** `operations/upgrade-config-drops-new-secret`.
