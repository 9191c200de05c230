# A hub whose loss was accepted stopped again at its next restart

- **Found by:** independent testing of the fix to a hub's restore.
- **Showed as:** The same mark stopped it for every member.
- **Cause:** The acceptance was only the setting of one run.
- **Fix:** The ledger records each run, and whether it accepted a loss. That covers every mark from before it.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** About 30 bytes for each start, for ever.
