# Payroll with no key waits row by row

- **Found by:** Independent testing of clients.
- **Showed as:** A file with a `key` column, run with no `--key`, waited as one request for each row. Rows whose keys agreed up to a slash waited together.
- **Cause:** The node knew a row's file only by the start of its key, and such rows have none in common.
- **Fix:** The command names such a file in the header `Tallow-File`, by a hash of its keys, and a waiting row keeps that name. To group all of a token's rows that have no file would have joined different payrolls, as in `slashed-payrolls-wait-as-one`.
- **Test:** `clients/payroll-with-no-key-waits-row-by-row`, and `clients/payrolls-with-no-key-wait-apart`.
- **Cost:** A header, which 7ee4699c ignores. Rows that are added to a waiting file wait as a second request. The console cannot count what such a file has paid, and says to run it again.
