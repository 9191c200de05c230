# A lost `ledger withdraw` could be taken again

- **Found by:** Independent testing of hubs.
- **Showed as:** A `ledger withdraw` of 500 that a hub's restore loses while its node is down is listed nowhere and cannot be repeated before the finish, so the member withdraws the same 500 again.
- **Cause:** The operator's own withdrawal was confirmed ahead of the backup, and its repeat had to wait for `--finish` with the members'.
- **Fix:** It is confirmed once the backup has it, and is taken during a restore.
- **Test:** `tests/bugs/hubs/unread-lost-withdrawal-is-not-listed.py`, and `crates/ledger/src/tests/restores.rs`.
- **Cost:** It exits with 4 while the store is down.
