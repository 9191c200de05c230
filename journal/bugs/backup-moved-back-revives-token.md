# A standby's backup that was moved back brought a leaked admin token back

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After the upgrade, `mv backup standby` and a takeover, a token that the second release had replaced credited an account. So did a copy, if the primary's clock had been fast.
- **Cause:** [An attempt to keep a standby's own token](upgraded-standby-loses-own-token.md) went by a file's change time, which a move keeps.
- **Fix:** The attempt was taken out.
- **Test:** `operations/backup-moved-back-revives-token`, also with `--clock`.
- **Cost:** That bug is open again.
