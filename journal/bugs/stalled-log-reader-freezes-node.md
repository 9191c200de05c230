# A stalled reader of the log froze the whole node

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** No payment and no answer while the pipe was full.
- **Cause:** Each line was written by the thread that logged it.
- **Fix:** Lines go through a queue of 1,024 to a thread of their own. Any more are dropped, and the log says how many once it flows again. A process that ends waits 1 s for its last lines.
- **Test:** The same as for [a reader that has gone](lost-log-reader-kills-process.md).
- **Cost:** A log that cannot keep up loses lines.
