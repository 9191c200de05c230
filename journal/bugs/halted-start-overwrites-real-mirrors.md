# After a halted start, the right config wrote the wrong books over both sound mirrors

- **Found by:** independent testing of the operator's tools.
- **Showed as:** A first try at a restore began on blank or old books, and the hub halted it. With the backed-up config in that folder, the node filled the two real mirrors as if they were new.
- **Cause:** A mirror was filled whatever it held.
- **Fix:** [The same rule](latest-data-loses-to-halted-start.md) holds for a running process: it logs an error and leaves that mirror alone.
- **Test:** `nor_is_a_mirror_that_holds_the_latest_filled_as_a_spare` in `crates/journal/tests/recovery/forks.rs`, and the script.
- **Cost:** A mirror that holds other books of the same key must be emptied before it can be used.
