# Every release called itself 0.1.0

- **Found by:** Independent testing of the guides.
- **Showed as:** `tallow --version` could not tell which steps of an upgrade applied.
- **Cause:** Nobody raised the version.
- **Fix:** It is 0.5.0, for the fifth release. `status` shows that of the process that serves.
- **Test:** `operations/every-release-has-one-version`.
- **Cost:** None.
