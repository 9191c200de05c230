# `pay --file` said "this was not sent" of a row that it had paid

- **Found by:** independent testing of the business features, and of operations
- **Showed as:** A failed row was corrected and paid with `--retry-failed`. Each later plain run called it refused, and exited with 3.
- **Cause:** The row was compared with its first try, whose key refused it, and the later tries were never looked at.
- **Fix:** A row's latest try speaks for it, in a run and in a dry run.
- **Test:** `a_corrected_row_is_reported_by_its_latest_try`; `tests/bugs/business/paid-row-reported-not-sent.py`
- **Cost:** One more look-up for each row that failed or changed.
