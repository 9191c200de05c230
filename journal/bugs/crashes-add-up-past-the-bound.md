# Each crash of a relay gave a neighbour one more cap

- **Found by:** review of the fix to `restart-costs-more-than-the-bound`.
- **Showed as:** Six kills gave a neighbour with a bound of 20 a gain of 60. Its own lane showed no loss.
- **Cause:** The loss showed on the honest next lane, and nothing recorded where the bundles had come from.
- **Fix:** [A relayed bundle counts against its sender's bound](../blame.md) until it is known to have cost nothing.
- **Test:** `crates/lab/tests/engine/blame.rs`, and the script.
- **Cost:** See there.
