# A failed formula was paid as a key

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A row with the key `#N/A` was paid, and paid again once the key was mended.
- **Cause:** Only an empty key counted as missing.
- **Fix:** A key, a payee's name or a payee's account that has the form of a spreadsheet's error is refused. Their words differ by language, so the form is `#` with no small letter or digit after it, or `Err:` and a number.
- **Test:** `tests/bugs/clients/formula-error-is-paid-as-a-key.py`, and `a_payee_that_a_spreadsheet_has_spoilt_is_refused`.
- **Cost:** A key such as `#ABC` needs `--verbatim-keys`.
