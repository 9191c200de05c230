# When no instance served, `status` and the alerts were quiet

- **Found by:** independent testing of the operator's tools.
- **Showed as:** exit 0, and `tallow_standby 1` at every instance.
- **Cause:** a standby without a primary was shown as any other.
- **Fix:** `status` fails, and says what the instance waits for. `tallow_standby` is 1 only while a primary serves.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** none.
