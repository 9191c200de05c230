# A file with over 4,096 rows that fail slowed to a row a second

- **Found by:** Independent testing of recent fixes.
- **Showed as:** With 5,000 rows to a missing account and `--timeout 5`, the command took two minutes in place of 2 s, and 680 rows that were never sent said `Unknown`.
- **Cause:** [The limit on rows that cost nothing](failed-payments-fill-disk.md) answers `busy`. Each request of the command waited a whole timeout for that to pass, and never asked whether the key was used.
- **Fix:** All rows share one wait, which begins anew when a row is paid. A row that stays `busy` is looked up, and is `Refused` if its key is unused.
- **Test:** `business/failed-rows-stall-a-file`, which now takes 8 s.
- **Cost:** The limit stands, so good rows behind that many failed ones are refused, and are paid by a run on the mended file. The second release paid them at once.
