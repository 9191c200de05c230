# Payroll with no key waits row by row

- **Found by:** Independent testing of clients.
- **Showed as:** A file with a `key` column, run with no `--key`, waits as one request for each row. Rows whose keys agree up to a slash wait together.
- **Cause:** The node knows a row's file only by the start of its key, and such rows have none in common.
- **Fix:** Open. Nothing was built. To group all of a token's rows that have no file would join different payrolls, as in `slashed-payrolls-wait-as-one`. The command would have to name its file in each request, and a waiting request would have to store that.
- **Test:** `clients/payroll-with-no-key-waits-row-by-row`, expected to fail.
- **Cost:** The approver decides on each row. `approve` takes several ids.
