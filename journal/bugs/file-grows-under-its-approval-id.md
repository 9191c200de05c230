# An approver who was shown 2 payments approved 745

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** The approver of a payroll was revoked while it was being paid. Its unpaid rows joined two later ones, under the id that a second approver had just read.
- **Cause:** A file's id stood for every earlier row that waited, and rows can come back to wait.
- **Fix:** Rows that wait again stay with the approval that they come from, which was already recorded. They come back in order, so the rows under an id can only become fewer. A digest in the id would not fit a name, and would have changed the ids that wait at an upgrade.
- **Test:** `tests/bugs/requests/file-grows-under-its-approval-id.py`, and `rows_that_wait_again_join_no_file_that_was_shown_without_them` in `crates/lab/tests/engine`.
- **Cost:** Such rows and later ones take two approvals.
