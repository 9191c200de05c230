# After `accept_loss`, a mirror that returned kept the abandoned history

- **Found by:** independent testing of suspected bugs.
- **Showed as:** a restore that found no sound copy.
- **Cause:** a new epoch replaced a mirror's log, and never cut its archive.
- **Fix:** the log records each cut. A mirror with an older log is neither read nor counted beyond it, and is told to cut its archive before it gets the log.
- **Test:** `losses::a_mirror_that_returns_gives_up_the_abandoned_history` in `crates/journal/tests/recovery`.
- **Cost:** a new message. An older mirror that holds abandoned history is not used until it is upgraded or emptied.
