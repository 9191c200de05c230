# The store's reason was cut off

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** When a bucket is full, neither `status` nor the log says why the backup fails: the 600 characters end inside the object's name.
- **Cause:** The library's text has the name twice, and the reason last.
- **Fix:** The status, code and message come first.
- **Test:** `tests/bugs/stores/stores-reason-is-cut-off.py`.
- **Cost:** None.
