# With a standby and one mirror lost, a plain restart of another stopped all commits

- **Found by:** independent testing against a record of clients' requests.
- **Showed as:** 503 for good, with the primary, two mirrors of three and a spare all sound.
- **Cause:** the fix of [restored-mirror-lets-fenced-primary-commit](restored-mirror-lets-fenced-primary-commit.md). The restarted mirror might have forgotten a later run, and only the lost one was asked about that.
- **Fix:** the standbys are asked too. An instance writes its own disk before it serves, so if all others tell that mirror that they stand by with no later log, there was no later run.
- **Test:** the script of this name, and `witnesses::on_the_standbys_word_*` in `crates/journal/tests/recovery`. `takeover_model.rs` has the rule, and finds a fork if a standby's disk is ignored.
- **Cost:** one more message on a standby's connection to a mirror. Commits still stop if a standby is down as well, or is of an earlier release.
- **Since then:** That fix and its tests in Rust went with [the data folder's vote](../voters.md). The script has a fourth mirror in the folder's place.
