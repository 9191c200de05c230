# A change of token cancelled an approved payroll

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** 64 of 2,000 rows were paid, under an entry that said `approved`.
- **Cause:** Approved rows were cancelled with undecided ones.
- **Fix:** They outlive a change of token or policy, and do not expire. Revoking their asker, or a restore, cancels them, and the file's entry says so. Revoking their approver makes them wait again.
- **Test:** `tests/bugs/requests/approved-payroll-is-cancelled.py` shows it. So does `only_a_revocation_stops_an_approved_file_and_its_entry_says_so` in `crates/lab/tests/engine/approvals.rs`.
- **Cost:** None.
