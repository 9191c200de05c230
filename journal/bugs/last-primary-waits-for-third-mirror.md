# With one of three mirrors down, the last primary did not start after a power cut

- **Found by:** independent testing of the fixes to the journal.
- **Showed as:** a wait for the third mirror, with three sound copies of four.
- **Cause:** a standby might have served on that mirror and a restarted one, which then forgot it. Two mirrors cannot tell that from a plain power cut.
- **Fix:** the standbys' word, as in [mirror-restart-stops-commits](mirror-restart-stops-commits.md), given at both mirrors.
- **Test:** the script of this name. `witnesses::a_standby_that_has_served_does_not_vouch_for_the_primary_before_it` fails if the word is taken without the standby's disk.
- **Cost:** such a start still waits until every standby runs.
- **Since then:** That fix and its tests in Rust went with [the data folder's vote](../voters.md). The script has a fourth mirror in the folder's place.
