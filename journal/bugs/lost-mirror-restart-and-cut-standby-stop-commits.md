# With a standby down and one of three mirrors lost, another mirror's restart stops commits, and the spare does not step in

- **Found by:** Independent testing of the fixes to hubs.
- **Showed as:** A node has a standby, three mirrors and a spare. The standby is down, one mirror is lost, and 1 s later another restarts with its disk. The primary, two mirrors and the spare are sound. Writes and reads get 503 (watched for 40 s), the spare never steps in, and the error blames "its mirrors or its disk". With the standby up, commits go on at once.
- **Cause:** With standbys a restarted mirror is doubted until every other mirror, or every standby, vouches for the epoch. The spare's swap needs a commit on the old list, which that doubt prevents. The fix of restored-mirror-lets-fenced-primary-commit made it.
- **Fix:** A primary that has lost a mirror while no standby is there tells the other mirrors. No takeover counts that mirror as a witness, so the primary need not ask it when another restarts. It is the same with two mirrors.
- **Test:** Two tests of write-offs in `crates/journal/tests/recovery/witnesses.rs`, the guard `WrittenOff` in `takeover_model.rs`, and the script.
- **Cost:** A new message and a new field, which an earlier release's mirror ignores. [A rarer takeover now waits](../copies.md).
- **What is left:** A restart that comes before the primary has noticed both losses, which takes up to 10 s for a mirror that falls silent. [No rule can allow that](../copies.md#what-no-rule-can-do).
- **Failed first:** A new run did not clear the last one's write-off, so its standby was never ready. The random takeovers found that.
- **Since then:** That fix and its tests in Rust went with [the data folder's vote](../voters.md). The script has a fourth mirror in the folder's place.
