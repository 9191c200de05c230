# A replaced primary could abort instead of becoming the standby

- **Found by:** independent testing of the journal.
- **Showed as:** SIGABRT, when over 64 API clients were waiting.
- **Cause:** no thread can start during `exec`, and tokio panics at that.
- **Fix:** from just before the `exec`, a thread that panics is parked.
- **Test:** the script of this name in `tests/bugs`. It is a race, which that script shows only at times.
- **Cost:** none.
