# A spare never replaced a mirror whose disk hung or failed

- **Found by:** independent testing of the journal.
- **Showed as:** a node that ran on two copies for good, and could not be restarted.
- **Cause:** any mirror that answered counted as working, and each new connection reset its clock.
- **Fix:** a mirror fails while it is behind and its archive does not grow. The clock outlasts connections, and runs for a spare that is being filled too.
- **Test:** `spares::a_spare_replaces_a_mirror_that_answers_but_cannot_write` in `crates/journal/tests/recovery`.
- **Cost:** a mirror that is merely 8 s behind is replaced too.
