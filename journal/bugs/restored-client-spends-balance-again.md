# After a restore, an ILP client spent its balance again

- **Found by:** independent testing of [backups](../backups.md).
- **Showed as:** A client with 100 sent 60 before the loss, and 60 after it.
- **Cause:** Packets did not wait for `restore --finish`.
- **Fix:** Until then an account has nothing to spend in packets, as when it is frozen.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
