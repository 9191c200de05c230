# `mirrors add` undid `init-standby`

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** Both exited with 0, and the node then lacked its third mirror and did not start.
- **Cause:** The command wrote the journal's lists over a config that was ahead of them.
- **Fix:** Every `mirrors` command is refused until the restart that `init-standby` asks for.
- **Test:** `operations/mirrors-add-undoes-init-standby`.
- **Cost:** None.
