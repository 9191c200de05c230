# A spreadsheet dropped a payee's leading zeros

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** After a paid file was opened and saved, a new row for 0012345678 was sent to 12345678.
- **Cause:** Paid rows that no longer matched were refused one by one, and did not stop the new ones.
- **Fix:** Before a rerun pays anything, it looks up the rows whose accounts are plain numbers. If one was sent to an account that a spreadsheet would save so, the file is refused. `2.5e+11`, `2.5E11` and `2547.0` are refused in any run. Refusing every leading zero, as for keys, would refuse most phone numbers, and would still pass the damaged file. A file that lost its zeros before its first run cannot be told from a sound one.
- **Test:** `tests/bugs/clients/spreadsheet-drops-wallets-zero.py`, and `a_payee_that_a_spreadsheet_has_spoilt_is_refused`.
- **Cost:** A rerun, or a run without `--key`, makes one lookup for each such row.
