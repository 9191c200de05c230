# The guides stopped a process by an id that is wrong on a container's host

- **Found by:** Reading the guides against the Compose file.
- **Showed as:** `kill "$(cat data/lock)"` named `kthreadd`.
- **Cause:** A process knows its id only in its own namespace.
- **Fix:** `tallow stop` finds whoever holds the lock, as the caller's namespace sees it, and the guides use that.
- **Not chosen:** A signed order would not stop a process of 0.5, which is the first thing that an upgrade does. The id stays in the file for those who already use it.
- **Test:** `operations/lock-names-another-process`.
