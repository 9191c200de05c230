# After the upgrade, a standby refused a token that only its own config had

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A standby of the second release had an admin token of its own. After the upgrade and a takeover it answered 401 to every token, until another was put in and reloaded.
- **Cause:** [The rule against leaked tokens](standby-restored-after-upgrade-takes-leaked-token.md) took the folder of an old standby that never served for a restored one.
- **Fix:** The node records when it was upgraded. An instance that has not served since keeps its tokens if the second release's `baseline.toml` was in its folder before then. The file's change time shows that, since no copy sets it back.
- **Test:** `operations/upgraded-standby-loses-own-token`, and `after_an_upgrade_a_standby_keeps_its_own_token_only_if_its_folder_was_in_place_before` in the engine's tests.
- **Not enough:** Trusting any folder that the second release wrote. A backup with the data folder in it would bring a leaked token back, which `standby-restored-after-upgrade-takes-leaked-token --folder` checks.
- **Cost:** One more row of history. A folder that is moved to another disk or given a new owner between the two upgrades counts as restored.
- **What cannot be known:** A token that the second release replaced at the primary alone looks like the standby's own, and goes on working there, as it did.
  A disk that is put back to a snapshot looks like one that was switched off since, so it brings its token back at an instance that has not served since the upgrade.
