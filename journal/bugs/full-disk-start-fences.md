# A start with room for the archive but not its index fenced the running copy

- **Found by:** independent testing of suspected bugs.
- **Showed as:** both copies down.
- **Cause:** the check before the claim counted only the archive.
- **Fix:** it also counts one and a half times what the index lacks.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** a start may be refused on a disk where it would just have fitted.
