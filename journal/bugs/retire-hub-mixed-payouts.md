# `retire-hub` decided all payouts one way

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** One was paid twice, or lost.
- **Cause:** There was one answer for all.
- **Fix:** `--paid ACCOUNT/KEY` names those that were paid, and the refusal lists them.
- **Test:** `lab/tests/engine/retired_hubs.rs`, and the script, which now uses the option.
- **Cost:** None.
