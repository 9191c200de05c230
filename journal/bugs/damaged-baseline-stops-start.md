# One flipped bit in `baseline.toml` stopped a node from starting

- **Found by:** independent testing of the journal.
- **Showed as:** "Delete it to go on without it", at every start.
- **Cause:** A file that did not parse was fatal, though a missing one was not.
- **Fix:** Stamps took its place. Damaged ones are none, so the config shows no edits.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
