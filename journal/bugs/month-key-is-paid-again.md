# A row whose key began with a month could be paid again after a spreadsheet had saved the file

- **Found by:** Independent testing of files, as a lead.
- **Showed as:** Gnumeric saved the key `may-17` as `May/17/2027`, which passed as a new key.
- **Cause:** The guard against keys that a spreadsheet changes knew only dates of digits.
- **Fix:** It knows English months too.
- **Test:** `a_key_that_a_spreadsheet_would_change_is_refused`.
- **Cost:** A file with such keys needs `--verbatim-keys`. Months in other languages still pass.
