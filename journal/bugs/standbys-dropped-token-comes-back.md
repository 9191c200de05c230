# A token that only a standby had can come back with its old config

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A read token that was removed, and not replaced, works again. A replaced one works at a running standby that reloads the old config, until it takes over. Once, a replaced one came back after its successor had been revoked.
- **Cause:** A standby cannot journal. [The rule for its replaced tokens](standbys-replaced-token-comes-back.md) needs a good successor, and is applied at a start.
- **Not built:** To count a removal too. An old config with no read token would then revoke the good one, and a first form of that rule [already locked an operator out](undone-slip-revokes-good-token.md).
- **Fix:** [Tokens are in the journal](../settings.md). A standby has none of its own, and accepts only what the log says.
- **Test:** `operations/standbys-dropped-token-comes-back`, also with `--reload`.
