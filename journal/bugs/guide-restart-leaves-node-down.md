# The guides' restart left the node down

- **Found by:** independent testing of the operator's tools.
- **Showed as:** "another process is running", and then no process.
- **Cause:** the new process tried the lock once, while the old one drained.
- **Fix:** a start waits 2 s for the lock, and 20 s if its holder has said that it is stopping.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** a second start by mistake is refused after 2 s.
