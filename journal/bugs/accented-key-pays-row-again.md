# A row whose key had an accent was paid again after a spreadsheet saved the file

- **Found by:** independent testing of the clients
- **Showed as:** 210 was paid for a file of 110. A spreadsheet had turned `wage-José` into `wage-JosÃ©`, and `wage-Łukasz` into `wage-?ukasz`.
- **Cause:** The check for keys that a spreadsheet changes knew numbers, dates and formulas, but not code pages.
- **Fix:** A key that is not ASCII, or has a `?`, is refused without `--verbatim-keys`. So is `17+`.
- **Test:** `tests/bugs/business/accented-key-pays-row-again.py`
- **Cost:** A file with such keys needs other keys, or the option. In a file with no keys, a spreadsheet rounds an amount of over 15 digits, which makes a new row as any changed amount does.
