# A mirror that the journal once had could not stand in for a lost one

- **Found by:** independent testing of the fixes to the journal.
- **Showed as:** a stopped node waited for ever for the lost mirror.
- **Cause:** a former mirror in the config was always taken for the sign of an old config, with which a silent member must not be given up.
- **Fix:** it stands in if its old log is gone, and the own disk knows of the swap that took it out. An old config meets a mirror that still has its log, or comes with a folder as old as itself.
- **Test:** the script of this name, and `members::a_former_mirror_*` in `crates/journal/tests/recovery`.
- **Cost:** an old config that names an emptied mirror, put beside a newer folder, is the same file as this edit. It gives the silent member up as the one lost copy, so that folder must not be old too.
