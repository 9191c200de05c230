# A mirror that was put back let a replaced primary confirm a payment

- **Found by:** independent testing of admitted bugs.
- **Showed as:** 100 spent twice, and one of the payments gone.
- **Cause:** the mirror had forgotten the later promise, and the old primary took it back on its word.
- **Fix:** with standbys, a mirror that is no witness is used only once the others have confirmed the epoch.
- **Test:** `witnesses::a_mirror_that_is_put_back_does_not_let_the_replaced_primary_commit` in `crates/journal/tests/recovery`.
- **Cost:** see [copies](../copies.md).
