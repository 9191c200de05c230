# A typed `120,50` before a `deliver` column delivered 50

- **Found by:** Independent testing of the clients.
- **Showed as:** Under `key,to,asset,amount,deliver`, the row `wage-ann,ADDRESS,USD,120,50` delivered 50, and the command exited with 0. Before a `minimum` it paid 120.
- **Cause:** The row has as many cells as the header, and is byte for byte what a spreadsheet saves for "at most 120, deliver 50". The reader guessed that.
- **Fix:** The guess is gone. Such a row is refused with its line, unless `--decimal point` says that a comma is no decimal mark.
- **Test:** `business/decimal-comma-becomes-deliver`, and `an_amount_in_doubt_is_refused` in `sheet.rs`.
- **Cost:** A file with a whole amount directly before a cell of one or two digits now needs that option. The changelog has the step.
- **Wrong guess:** That refusing would leave no cure, since a spreadsheet drops a typed `.00`. The option was already there.
