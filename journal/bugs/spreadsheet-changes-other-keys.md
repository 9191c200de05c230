# Some keys that a spreadsheet changes were accepted

- **Found by:** A lead from independent testing of the clients.
- **Showed as:** `pay --file` took keys such as `Jan 5, 2027`, `5%` and `true`. A spreadsheet saves those differently, and such a row is then paid again.
- **Cause:** `is_reformatted` knew only plain numbers, and dates of up to three parts.
- **Fix:** It also knows percentages, sums of money, dates with a comma or a time, truth values and formulas.
- **Test:** `a_key_that_a_spreadsheet_would_change_is_refused`.
- **Cost:** A file with such keys that has been run needs `--verbatim-keys`.
