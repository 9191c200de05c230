# A maker with many long method names could sign snapshots that nobody takes

- **Found by:** Reading the code.
- **Showed as:** Not seen on real processes. With 64 names of 32 characters and very large limits and funds, a snapshot passes 4,096 bytes. The maker goes on, and every reader drops it as `malformed`.
- **Cause:** Terms were limited by the number of methods alone.
- **Fix:** Terms are refused if their longest possible snapshot would not fit.
- **Test:** `terms_are_refused_if_a_snapshot_of_them_could_be_too_long_for_its_readers` in `crates/engine/tests/prices/converting.rs`.
- **Cost:** Such terms are refused even if their numbers would have stayed small. Any 50 methods fit, and 64 whose names average 26 characters.
