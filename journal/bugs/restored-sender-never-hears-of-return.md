# A restored sender never heard of a return

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** The remittance stayed `waiting`, and was not in `tallow returns`.
- **Cause:** A receiver tells a status only until it has been recorded.
- **Fix:** After the finish, the sender reads its history and asks about each remittance without a final status. It keeps no list of those, since that would cost every remittance two records.
- **Test:** `restores/restored-sender-never-hears-of-return`. `crates/lab/tests/engine/restores.rs` has it too.
- **Cost:** One slow reading of the whole history, from the store too, and another at each start within a day.
