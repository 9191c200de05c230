# After the upgrade, a standby refuses a token that only its own config has

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A standby of the second release has an admin token of its own. After the upgrade and a takeover it answers 401 to every token, until another is put in and reloaded.
- **Cause:** [The rule against leaked tokens](standby-restored-after-upgrade-takes-leaked-token.md) takes the folder of an old standby that never served for a restored one. It stays, since a leaked token that works again is worse.
- **Tried:** To trust a folder whose `baseline.toml` was in place before the upgrade, by the file's change time. The script then held, but [a leaked token came back](backup-moved-back-revives-token.md), so that was taken out.
  To trust any folder that the old release wrote fails `standby-restored-after-upgrade-takes-leaked-token --folder`.
- **Fix:** [Tokens are in the journal](../settings.md), so the primary's work at every instance. One that only a standby had ends at the upgrade, by design. `status` says so, and `tallow token reset` needs no token.
- **Test:** `operations/upgraded-standby-loses-own-token`.
