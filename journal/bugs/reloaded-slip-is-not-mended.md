# A wrong operator key that was reloaded is not mended by a restart and a reload

- **Found by:** Independent testing of the operator's tools.
- **Shows as:** A wrong key is put in `hub.operator` and reloaded. The right one is put back, and the hub is restarted and reloaded. `tallow ledger` still refuses the right key.
- **Cause:** Any reload marks its key as used, and that the config was edited does not outlast the restart. It is the cost of [keeping a leaked key out of office](old-config-reload-revives-operator-key.md), which leaves the same records.
- **Why no rule can fix it:** In both, key A is in office, a reload names B, B never calls, and the hub restarts and is reloaded with A in its config. The ledger and every file are the same, and A must come back in one and stay out in the other.
  A refusal costs two reloads, and the other mistake lets a leaked key make money.
- **Considered, not built:** Asking `operator.key` which key is meant. After a rotation that was reloaded and not yet used, a restore of both backed-up files leaves every file as this slip does, and the leaked key would make money again.
- **Fix:** [Only `tallow ledger operator` changes the key](../settings.md), so a slip in the config does nothing. One made by command is mended with `--reinstate`, which is the word that no file could give.
- **Test:** `operations/reloaded-slip-is-not-mended`, also with `--command`.
