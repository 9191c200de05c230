# A process aborted as soon as one line of its log could not be written

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** SIGABRT at the first line after the reader of standard error had gone, and at every start with the log on a full disk. A command lost its exit code in the same way.
- **Cause:** The logging library reported the failed write with `eprintln!`, which panics when standard error fails.
- **Fix:** A thread of its own writes the log, and counts the lines that it cannot write. Commands ignore a failure of standard error.
- **Test:** `a_reader_that_stalls_or_leaves_only_loses_lines` in `crates/server/src/logs.rs`, and the script in `tests/bugs`.
- **Cost:** One more thread in each process.
