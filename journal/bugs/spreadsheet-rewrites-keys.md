# A payroll that a spreadsheet had saved was paid again

- **Found by:** independent testing against other projects' bug reports
- **Showed as:** The keys `0017` and `202701060000123` were saved as `17` and `2.02701E+14`, and each row was paid twice.
- **Cause:** A key was taken as it stood, though spreadsheets reformat whatever looks like a number or a date.
- **Fix:** Keys that a spreadsheet would change, or has changed, are refused with their line. `--verbatim-keys` lets a file that has them be finished.
- **Test:** `a_key_that_a_spreadsheet_would_change_is_refused`
- **Cost:** A program that writes such keys needs the option.
- **Tried first:** Reading `0017` as `17` would have paid again what a released version had paid under `0017`.
