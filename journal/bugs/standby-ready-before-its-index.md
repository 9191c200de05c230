# A standby was called ready while it still built its index

- **Found by:** independent testing of the operator's tools.
- **Showed as:** After an upgrade, `status` said at once that a takeover was possible. With 500,000 payments it then took 6 to 10 s.
- **Cause:** A standby judged by its archive alone, and an upgrade keeps that and builds the index again.
- **Fix:** The index must be nearly whole too.
- **Test:** The script, also with `--deleted`.
- **Cost:** None.
