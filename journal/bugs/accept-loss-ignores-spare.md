# `accept_loss` took a former mirror's old log while a spare had everything

- **Found by:** independent testing of the fixes to the journal.
- **Showed as:** a balance of 100 in place of 200.
- **Cause:** that start goes by the config's mirrors, and looked at no spare.
- **Fix:** it hears every spare, and waits for one that is further to be listed among the mirrors.
- **Test:** `losses::a_former_mirrors_log_is_not_taken_while_a_spare_has_a_later_one` in `crates/journal/tests/recovery`.
- **Cost:** a spare that is down must be taken out of the config for that start.
