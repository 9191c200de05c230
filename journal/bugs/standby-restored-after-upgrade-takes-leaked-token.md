# After an upgrade, a standby that is restored from an old backup brings back a replaced token

**Still open.**

- **Found by:** Independent testing of recent fixes.
- **Shows as:** The token was replaced under the second release. The standby never served after the upgrade, and is restored from a backup of before. At its takeover the old token works, and the present one does not.
- **Cause:** [A restored config's unknown token](token-replaced-before-upgrade-returns.md) is taken for a replaced one only at an instance that has served. Any other looks like a new standby with a token of its own.
- **Not tried:** To believe such an instance only if its folder is of format 2, or it has a first start.
- **Test:** `operations/standby-restored-after-upgrade-takes-leaked-token`, which is expected to fail.
