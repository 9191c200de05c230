# After `accept_loss`, a mirror that returned made the next start fail

- **Found by:** independent testing of suspected bugs.
- **Showed as:** "the history is newer than the journal" on a healthy node.
- **Cause:** its abandoned archive was longer than the new one.
- **Fix:** as in [abandoned-history-comes-back](abandoned-history-comes-back.md).
- **Test:** `losses::a_mirror_that_returns_gives_up_the_abandoned_history` in `crates/journal/tests/recovery`.
- **Cost:** the same.
