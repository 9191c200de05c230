# A config of the second release began a blank journal when its mirrors were empty

- **Found by:** a review of the fix of [blank-journal-over-spares](blank-journal-over-spares.md).
- **Showed as:** a balance of 0 in place of 100, after a restore from a backup that named two erased mirrors.
- **Cause:** only a config that named a `first_start_file` needed one, and no backup of an earlier release does.
- **Fix:** the setting has a default, so every new journal needs the file.
- **Test:** the script of this name.
- **Cost:** a config that was written by hand, or by an earlier `init` and never started, needs an empty file `first-start` beside it. The refusal says so.
