# A restart on an old config, and then a plain reload, put a leaked operator key back in office

- **Found by:** independent testing of the operator's tools.
- **Showed as:** The key was rotated by a reload, and the new one had not been used. After a restart on the backed-up config and a SIGHUP, the leaked key deposited 1,000,000.
- **Cause:** Any key that had not yet called was taken for [a slip](hub-operator-slip-locks-out.md).
- **Fix:** A key that a reload has named is no slip.
- **Test:** `a_key_that_a_reload_has_named_is_no_slip_though_it_was_never_used` in the ledger's tests, and the script.
- **Cost:** A wrong key that was reloaded, and then put right across a restart, takes two more reloads, which the log describes.
- **What cannot be known:** A key that came with a restart, and has been neither reloaded nor used, leaves the same records whether it was meant or not. The guide rotates by a reload.
