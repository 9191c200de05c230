# An unpaid row was reported as paid once its paid twin had left the file

- **Found by:** independent testing of operations
- **Showed as:** Two rows paid one address 80. One was paid and deleted, and the next run called the other complete.
- **Cause:** Without a `key` column, alike rows are numbered by their places. A refused row leaves no trace, so nothing showed that there had been two.
- **Fix:** The node keeps a fingerprint of the first run under each `--key`: the rows that are alike or have `deliver`, and whether there is a `key` column. A run that differs in those is refused before it pays anything.
- **Test:** `a_file_whose_rows_can_no_longer_be_told_apart_is_refused`, `a_file_may_change_only_in_ways_that_leave_each_row_known`
- **Cost:** A new route and one row of history for each `--key`. Such rows can no longer be added or removed between runs.
- **Tried first:** Refusing every file that has alike rows is simpler, but would have stranded half-paid files at an upgrade. Paying twins last first only moves the error: removing the unpaid one then pays twice. A count stored in each payment misses a twin that is added later and refused.
