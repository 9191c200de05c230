# A hedge that still waited was called refused after the upgrade

- **Found by:** Independent testing of [the fix that brought it](keyed-hedge-waits-twice-after-upgrade.md).
- **Showed as:** 7ee4699c let a hedge wait under one key with and without `--force`. After the upgrade the repeat of the first exited 3. It was asked for under a new key, and one deal was recorded twice.
- **Cause:** The index of waiting requests kept one for each key, the last that was loaded. The end of either also took the other out of it.
- **Fix:** The index keeps all, and a repeat is compared with each. A key that was rejected still reads as rejected while another request waits under it.
- **Test:** `requests/refused-hedge-is-recorded-after-upgrade`.
- **Cost:** None.
