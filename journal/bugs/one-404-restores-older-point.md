# One 404 made a restore take an older point

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** One passing 404 from a sound store's gateway makes `restore` exit 0 with a point 10 s older, so a hub forgets a withdrawal of 300 USD that its operator had seen.
- **Cause:** Any 404 counted as absence, and the reader then fell back unasked.
- **Fix:** A gateway's 404 is a failure. An object is missing only if two reads and a listing lack it. `restore` takes a point with fewer records only with `--accept-older`.
- **Test:** `tests/bugs/stores/one-404-restores-older-point.py`, and `crates/journal/tests/recovery/backups/false_answers.rs`.
- **Cost:** A latest point that has vanished whole still looks as if it had never been stored. The lost window covers it.
