# A hub that was restarted with a wrong `operator` refused its real one

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** The line was put right, and neither a restart nor a reload let the real key deposit.
- **Cause:** A former key returned only by an edit while the hub ran, and the restart hid the edit.
- **Fix:** The data folder notes which key the config named before. A reload takes a former key if the config was edited to it from the key in office, and nobody has ever used that one.
- **Test:** `a_slip_is_mended_by_a_reload_unless_somebody_holds_its_key` in the ledger's tests, and the script in `tests/bugs`.
- **Cost:** A file in a hub's data folder, and one record at a new key's first use.
