# An unreadable object was never stored again

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** A node meets an unreadable segment 7 times and never stores it anew, so its backup goes on getting points and cannot be restored.
- **Cause:** Every error counted as a failure of the whole store, which the next good round cleared.
- **Fix:** The scrub stays at an object until it has been read. After six rounds in which another could be, it is replaced. `verify` calls it damage, and `restore` tries other objects.
- **Test:** `tests/bugs/stores/unreadable-object-is-never-stored-again.py`, and `crates/journal/tests/recovery/backups/false_answers.rs`.
- **Cost:** None.
