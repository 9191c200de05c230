# After an upgrade, a standby that was restored from an old backup brought back a replaced token

- **Found by:** Independent testing of recent fixes.
- **Showed as:** The token had been replaced under the second release. The standby never served after the upgrade, and was restored from a backup of before. At its takeover the old token worked, and the present one did not.
- **Cause:** [A restored config's unknown token](token-replaced-before-upgrade-returns.md) was taken for a replaced one only at an instance that had served.
- **Fix:** It is so at every instance, once any has served.
- **Test:** `operations/standby-restored-after-upgrade-takes-leaked-token`.
- **Cost:** At an upgraded node, a standby that begins on an empty folder with a token of its own has that token off. Another one and a reload mend that.
