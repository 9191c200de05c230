# `status` said "2 of 2 caught up" while a replacement mirror had nothing

- **Found by:** independent testing of the operator's tools.
- **Showed as:** no problem, until the old mirrors were switched off.
- **Cause:** only the mirrors that vote were listed.
- **Fix:** a mirror that the config names and that has yet to take its place is listed too, as not caught up.
- **Test:** `spares::a_new_mirror_that_has_nothing_yet_is_shown_as_behind` in `crates/journal/tests/recovery`.
- **Cost:** `journal.mirrors` is longer during a replacement, and each entry has `is_awaited`.
