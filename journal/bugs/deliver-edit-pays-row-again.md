# A row was paid again when only its `deliver` cell was edited

- **Found by:** independent testing of the operator's tools
- **Showed as:** Without a `key` column, moving `minimum` to `deliver`, or changing `deliver`, paid the row twice. So did adding a `key` column.
- **Cause:** Such a row's key is a hash of its `deliver`, and released keys cannot change.
- **Fix:** The fingerprint of [alike-row-reported-paid](alike-row-reported-paid.md) covers those rows and the column, so the edited file is refused.
- **Test:** `a_file_may_change_only_in_ways_that_leave_each_row_known`; `tests/bugs/operations/deliver-edit-pays-row-again.py`
- **Cost:** Without a `key` column, rows with `deliver` cannot be added or removed between runs.
