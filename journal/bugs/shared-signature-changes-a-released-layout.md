# Statuses that 7ee4699c had stored or sent could not be read

- **Found by:** Reading the changes to stored layouts since 7ee4699c, and independent testing of upgrades. No release had the bug.
- **Showed as:** `SignedStatus` had a new field with no `#[since]`, so a sender's row with a status ended too soon. The same field was in the notes between nodes, and in the published rule for checking a signature.
- **Cause:** One signature for several statuses was added while layout 4 counted as unreleased, and no fixture had a status.
- **Fix:** The shared signature is gone. Marking the field would have opened old folders, but 7ee4699c's nodes and users' own checkers would still have refused such statuses.
- **Test:** The fixture of version 4 has a remittance in each state. `upgrade-cannot-read-sent-remittances`, `statuses-do-not-pass-between-releases` and `old-release-opens-newer-data` run the two programs.
- **Cost:** A signature for each status, as in 7ee4699c. Sharing [had saved](../payees.md#the-floor) about 5% of the CPU in drills of remittances.
